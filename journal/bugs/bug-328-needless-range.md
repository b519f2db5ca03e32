# Bug 328: one feeder's restart gives every rank an open range

It is not fixed.

**How it showed.** One feeder's restart gave `(1, 0, 0)` to a rank that ran undisturbed elsewhere.

**Who found it.** The project's own developers.

**Why it stays.** The keepers hear the same whether or not the dead feeder had one more ring ([bug 309](bug-309-second-process-of-a-rank.md)). Its successor could vouch for it, if feeders wrote down each ring that they take.
But a rank's offer succeeds once it is in the socket's queue. If the feeder dies before it accepts, and the rank before it offers again, neither has written anything, and the successor would vouch wrongly.
To close that gap every rank would have to write to the run's directory as it opens, in every run, where a slow file system would block it for over 500 ms; and none of it would help when the node is lost.
So the choice is between a needless range and a missing one. The needless one hides nothing, since it covers only incarnations that the ledger never names.

**Looked at again.** A rank could write its note only when its ring has not been taken by its first put, which the ring's header shows. The successor could then vouch for a feeder that died on a node that lives.
But that put would wait for the run's file system whenever the feeder is paused or slow, which is [bug 761](bug-761-close-waits-for-the-disk.md) in a put. And the notes are not synced, so a successor could vouch only if the machine had not been restarted.

**Test.** `tests/known/admitted/undisturbed_rank_gets_a_range.py`, which is expected to fail.

**Ended** by deleting the guess: see [reports say "unknown"](../unknown-in-reports.md).
