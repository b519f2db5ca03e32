# Bug 8021: a follower's batch lacked a rare kind

**How it showed.** A validator that read both kinds raised `KeyError` on a third of a follower's batches.

**Who found it.** Independent review and testing.

**Cause.** The stager sent only the schemas of what it had drawn. Trainers' batches and evaluations lacked the kinds that had come only from a save, and evaluations those that had only been held out.

**Fix.** Evaluations and followers' batches are laid out in one place, with every kind that either reservoir or the unseen buffer has had. A follower also remembers kinds, since its next stager may not have had one.

**Cost.** None.

**Test.** `tests/stager/test_fair_evaluations.py`.
