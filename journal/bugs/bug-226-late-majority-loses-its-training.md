# Bug 226: a late majority loses its training too

**How it showed.** `tests/outside/run.py --seed 3 --faults clients` failed V11. One trainer went on alone from a wrong step while its two peers were busy. Both then got the same, other result for that version.
The run went back to its last commit, which undid 25 sound versions as well as the five wrong ones.

**Who found it.** An independent tester.

**Cause.** The late vote of [301](bug-301-minority-wins-the-vote.md). What was built on the wrong step must go, and a restore can name only a commit.
The majority's state cannot be committed first, since its version has the wrong digest on record.

**Fix.** An outvoted replica keeps its weights until it is reloaded, and now says which digest it got. If more replicas agree on one other digest than got the record's, one of them saves it.
That is committed as the version's state, marked `overrules`, and an ordinary restore follows. The mark makes a later leader finish the job, even if the majority has died by then.
The majority needs no snapshot, since it holds the restored state, and it trains on under the restore's number, which is new.

One against one no longer restores at once. The run first waits for replicas that may yet vote, as it does before any other restore. If they uphold the record, nothing is undone.
If one cannot get as far as the disputed version, what it holds is committed first. A dissenter is not reloaded before its dissent has been counted, which could happen while a member had yet to answer.

The checkpoint could have had a new number instead. But the ledger would then have kept the wrong digest for a version that survives. As it is, all of the surviving history is true.

**Cost.**
- Format and protocol: `Commit.overrules`, `WantSnapshot.overrules`, and two more fields in `Outvoted`. Older runs are read as they are.
- Availability: after a late tie, training stands still while a third replica is absent or its node unreached, for up to `wait_for_trainer_s` or `wait_for_node_s`. `status` says so.

**What stays.** After a true tie no live replica is known to be right, and the run goes back to its last commit. A majority that leaves or dies before it has saved takes its state along.

**Test.** `test_a_late_majority_keeps_its_training` and the three after it in `tests/protocol/test_late_vote.py`; `Overrule` in `tests/model/LateVotes.tla`, with three planted bugs.

**Tried by a second tester.** Two things broke, and each now has a story in `tests/protocol/test_late_vote.py`.

- The faulty trainer left at the very version that was overruled. With real processes, its `close()` returned and `committed` was its version, though the checkpoint had other weights. Trainers are now told the digest of the latest
  commit that overrules, and `close()` raises if theirs is another. That is one more field in `Assignment`, `Committed` and the log state. One that hears nothing until a second overruling is told only of that.
- One dissenter could overrule the record. Between its `Outvoted` and its `Reached`, its stager reported it twice. Votes are now counted by trainer, whose id makes a status 9 bytes longer for each.

Restarts of any process or of all, pauses, broken links, joins, leaves and stops were drawn between the dissent and the restore. No wrong step was committed once a majority had disputed it.
