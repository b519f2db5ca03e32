# Bugs 327 and 328: a range that is missing, and one that is needless

Neither is fixed.

**How they showed.** In 327, rank 0 put on a machine that reached no keeper and shared no disk, and later ran on a sound node. Its first puts were in no record and no range.
In 328, one feeder's restart gave `(1, 0, 0)` to a rank that ran undisturbed elsewhere.

**Who found them.** The project's own developers.

**Why 327 has no fix.** Take a run with no fault, and the same run with one more start of a rank on a machine from which nothing arrives. Every keeper and every reader has the same bytes in both.
The second needs a range, so the first must have it too.

| Tried or weighed | |
|---|---|
| Every rank of an ended run has `(rank, 0, 0)` | Tried: one line in `ledger/fates.py`. It covers 327. But a run with no fault then has open ranges, which P1 allows only where a node died or was cut off, and which the observer fails. A range that is always there also tells of no real loss. It is 328 in every run. |
| Doubt a rank whose first step on record is late | It misses a restart from step 0, and accuses every simulation that spins up first. |
| A rank with no feeder sends its note to the keepers | That helps where only the feeder is missing, and not where the network is. It would put name lookups and a network protocol in every rank's 500 ms. Not built. |
| `Producer()` waits until its start is on record | It breaks the 500 ms. |

**Why 328 stays.** The keepers hear the same whether or not the dead feeder had one more ring ([bug 309](bug-309-second-process-of-a-rank.md)). Its successor could vouch for it, if feeders wrote down each ring that they take.
But a rank's offer succeeds once it is in the socket's queue. If the feeder dies before it accepts, and the rank before it offers again, neither has written anything, and the successor would vouch wrongly.
To close that gap every rank would have to write to the run's directory as it opens, in every run, where a slow file system would block it for over 500 ms; and none of it would help when the node is lost.
So the choice is between a needless range and a missing one. The needless one hides nothing, since it covers only incarnations that the ledger never names.

**Looked at again.** Both arguments hold. That for 327 rests only on what arrives, so no protocol escapes it.
For 328, a rank could write its note only when its ring has not been taken by its first put, which the ring's header shows. The successor could then vouch for a feeder that died on a node that lives.
But that put would wait for the run's file system whenever the feeder is paused or slow, which is [bug 761](bug-761-close-waits-for-the-disk.md) in a put. And the notes are not synced, so a successor could vouch only if the machine had not been restarted.
