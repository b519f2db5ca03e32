# Bug 226: a late majority loses its training too

**How it showed.** `tests/outside/run.py --seed 3 --faults clients` failed V11. One trainer went on alone from a wrong step while its two peers were busy. Both then got the same, other result for that version.
The run went back to its last commit, which undid 25 sound versions as well as the five wrong ones.

**Who found it.** An independent tester.

**Cause.** The late vote of [301](bug-301-minority-wins-the-vote.md). What was built on the wrong step must go, and a restore can name only a commit.
The majority's state cannot be committed first, since its version has the wrong digest on record.

**Fix.** None yet. The late vote stays, since without it the run would end with a wrong model. Waiting for the third vote would not help, as two against one restores too.
What is left to try is to save the majority's state under a new version's number, and go back to that.

**Test.** `tests/known/admitted/late_majority_loses_its_training.py`, which is expected to fail.
