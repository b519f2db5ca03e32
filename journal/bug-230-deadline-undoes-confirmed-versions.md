# Bug 230: a stop's deadline undoes versions that all trainers had confirmed

**How it showed.** Three trainers agreed on 30 versions. Two went to validate, and the third made one more. `headrace stop --patience-s 2` then closed the run at its last commit, before all 30.

**Who found it.** An independent tester.

**Cause.** The trainer that answers holds only the last version, which has one vote of three. Only the busy two hold the one before. Since [bug 301](bug-301-minority-wins-the-vote.md), a deadline does not save what a minority computed.

**Not fixed.** To the leader, this looks just like the case of 301, in which the third trainer's step is wrong. At the deadline it can save a step that may be wrong, undo the versions, or overrun the deadline that the user gave.
It undoes them, and reports their samples as `rolled_back`. A fourth way is for each trainer to keep a copy of its state until its step is confirmed, which costs a model and an optimizer in memory and a copy in every step. That has not been built.

**Test.** `tests/known/protocol/deadline_undoes_confirmed_versions.py`, which is expected to fail. The opposite case is `test_a_deadline_does_not_make_it_the_last_checkpoint` in `tests/protocol/test_minority.py`.
