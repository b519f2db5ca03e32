# Bug 811: with two trainers, a pause of one held up every round of the other

**How it showed.** With steps of 25 ms, a 2 s pause of one trainer cost the other 1.5 s.

**Who found it.** Independent review and testing.

**Cause.** One vote of two settles a version only once the other has had a moment, and each round gave the paused trainer that moment afresh.

**Fix.** A replica that has yet to answer the version before gets no such moment (`count_lagging` in `protocol/quorums.py`). It still counts among the voters, so a minority still settles nothing,
and its vote is still heard when it comes late. The other trainer now takes as many steps during the pause as before it.

**Cost.** None was measured. A vote from two versions behind that would have come within that moment is now a late vote.

**Test.** `test_the_pause_of_one_of_two_does_not_hold_up_each_round_of_the_other` in `tests/simulator/test_stragglers.py`.
