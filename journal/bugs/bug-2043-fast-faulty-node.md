# A fast faulty node got two sound ones dismissed

**How it showed.** Three times, two slow nodes agreed against a fast one. Both were then dismissed, with the words that "as many got each result".

**Who found it.** Independent testing. It came with [disputes](bug-5010-late-peer.md).

**Cause.** The fast node's word went on record before the others had theirs. So each time was a dispute, and counted as an even split.

**Fix.** With more than two nodes, a dispute does not count as a split. A node that is always wrong would then cause a restore at every step.
So after a dispute within five versions of a restore, 1,000 votes take one node's word only if no replica is on its way, and the faulty node is outvoted in time.

The first try was so wary after every dispute. In the bug's own case, one passing fault then held the run to the slow nodes' 3 s a version.
The second allowed two versions after a restore, and the test's faulty node was disputed after three, again and again.

**Cost.** For those versions the second fastest node sets the pace, and a pause of all nodes but one is a pause of the run. A new leader begins without that caution.

**Test.** `test_two_slow_nodes_outvote_a_fast_one_that_keeps_going_wrong`, and the next, in `tests/protocol/test_disputes.py`.
