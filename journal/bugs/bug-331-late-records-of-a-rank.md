# Bug 331: a rank's "latest" start was the last to reach the ledger

**How it showed.** A feeder was paused for 3 s. A member ran on its node, and then again on another. If the first start finished and the second raised, the run closed as a success.
If the first died and the second finished, the member was failed and the run never ended. One node was enough, if the older ring had over 256 unread entries.

**Who found it.** Independent review and testing.

**Cause.** Incarnations are random numbers, and the log state, the metrics and the ledger's readers each took the order of arrival for the order of events.

**Fix.** A rank stamps its ring with the node's monotonic clock as it opens and closes. The feeder sends a `Sighting` with each opening and ending: when that start was last known to be alive.
Assignments bound the leader's clock from below, and reports from above, so each sighting is an interval on it (`protocol/run/rank_order.py`). The leader concludes once, and writes
the conclusion into the event batch. Everybody else reads that. Where intervals overlap, the worse news stands, and `status` says that the rank is in doubt.

| Weighed | |
|---|---|
| The time of day | A wrong clock would give a wrong answer. |
| Only what a feeder had heard before a start | A paused feeder hears nothing, so the second case would always be in doubt. |
| Each rank's interval in etcd | It would be rewritten with every segment in which a rank comes or goes. A new leader inherits only the states and one time. |

**What is left.** A record that is held up past a change of leader can put its rank in doubt, and the run then waits for it to be run again, or for a stop.
Two cases can still be ordered wrongly, and each needs several faults. A new leader takes a late ending for that of the start that was running, if a feeder read the earlier start
and died before its opening was on record; the true one corrects this as it ends, unless its node is lost too. And a start is dated too early if its machine's monotonic clock stood still, and no assignment has reached the machine since.

**Cost.** The ring is now `HEADRNG6`, so ranks and feeders must be upgraded together. Assignments and reports have two more fields, and event batches four. Older runs are read in the order of arrival, as before.
The leader remembers about 500 bytes for each of at most 131,072 ranks. A put does no more work.

**Test.** `tests/protocol/test_starts_out_of_order.py`, with a pause, a cut, an outage, one node and a change of leader; and `tests/protocol/test_rank_order.py`, with clocks of any reading and slow links.

**Tried by a second tester.** Nothing broke. `tests/watch/test_ranks.py` now holds `status` to its words about a rank in doubt.

**A late ending after a change of leader.** A new leader at first took any late ending for that of the start that was running, so a rank that still ran counted as finished.
The log state now has the ranks that are *doubled*: one start was heard of while another had no ending on record. For those a new leader goes by the dates, and where they do not tell, the rank is in doubt.
It costs a field in an event batch and a bitmap in etcd. A doubled rank whose true ending is held up past a change of leader can now be in doubt, and then waits to be run again, or for a stop.
The test is the last in `tests/protocol/test_starts_out_of_order.py`.

The clock that stood still has no fix. Its report has the same bytes, and arrives at the same time, as one that was written a minute earlier and held up on its link, and the two need opposite answers.

**Ended** by [numbering the starts](../start-numbers.md). No two nodes' clocks are compared any more.
