# A fast faulty node got two sound ones dismissed

**How it showed.** Three times, two slow nodes agreed against a fast one. Both were then dismissed, with the words that "as many got each result".

**Who found it.** Independent testing. It came with [disputes](bug-5010-late-peer.md).

**Cause.** The fast node's word went on record before the others had theirs. So each time was a dispute, and counted as an even split.

**Fix.** For 1,000 versions after a dispute is upheld, the vote takes one node's word only if no replica is on its way. The faulty node is then outvoted in time, at no cost in versions.
Counting the nodes that dispute would have ended the false message, but a node that is always wrong would then cause a restore at every step.

**Cost.** For those versions the second fastest node sets the pace. A new leader begins without that caution.

**Test.** `test_two_slow_nodes_outvote_a_fast_one_that_keeps_going_wrong` in `tests/protocol/test_disputes.py`.
