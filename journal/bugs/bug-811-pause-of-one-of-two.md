# Bug 811: with two trainers, a pause of one held up every round of the other

**How it showed.** With steps of 25 ms, a 2 s pause of one trainer cost the other 1.5 s.

**Who found it.** Independent review and testing.

**Cause.** One vote of two settles a version only once the other has had a moment, and each round gave the paused trainer that moment afresh.

**Fix.** A replica that has yet to answer the version before gets no such moment (`count_lagging` in `protocol/round/quorums.py`). It still counts among the voters, so a minority still settles nothing,
and its vote is still heard when it comes late. The other trainer now takes as many steps during the pause as before it.

**Cost.** None was measured. A vote from two versions behind that would have come within that moment is now a late vote.

One test relied on this bug. In `test_a_restore_that_leaves_nothing_to_train_on_fails_the_run`, a restarted stager's dead predecessor slowed every round for 5 s, so the run was overloaded and held no fresh samples at the stop.
Without that, four were left at the restore, and the run rightly trained on from them. The story now waits until there are none, and asserts the same.

**Test.** `test_the_pause_of_one_of_two_does_not_hold_up_each_round_of_the_other` in `tests/simulator/test_stragglers.py`.

**Tried by a second tester.** The story without that wait was rerun. It had made all 130 versions that were asked for, so its success was the right verdict, and the story was wrong.
