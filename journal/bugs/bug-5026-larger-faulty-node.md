# A faulty node with two trainers outvoted a sound one with one

**How it showed.** With nothing late, the wrong step was committed, and the sound trainer was told that it might be faulty.

**Who found it.** Independent testing.

**Cause.** A tie of nodes was broken by replicas, though replicas on one node share its faults.

**Fix.** One node against another is an even split, whatever their trainers. Replicas still count between digests that the same nodes gave, as in a run of one node.

**Cost.** This takes back the last change of [bug 5010](bug-5010-late-peer.md). One faulty trainer against two sound ones on the only other node now costs a step each time, and at the third all are dismissed.
The leader sees the same ballots in both cases, so no rule can get both right. We chose to stop, and not to commit wrong weights. A third node settles it.

**Test.** `test_of_two_nodes_the_faulty_one_does_not_win_however_many_trainers_it_has` in `tests/protocol/test_disputes.py`. It replaces the test that the larger node wins, and one row in `test_vote.py` changed with it.
