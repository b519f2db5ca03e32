# Bug 327: puts on a node that is never heard of are in no range

It is not fixed.

**How it showed.** Rank 0 put on a machine that reached no keeper and shared no disk, and later ran on a sound node. Its first puts were in no record and no range.

**Who found it.** The project's own developers.

**Why 327 has no fix.** Take a run with no fault, and the same run with one more start of a rank on a machine from which nothing arrives. Every keeper and every reader has the same bytes in both.
The second needs a range, so the first must have it too.

| Tried or weighed | |
|---|---|
| Every rank of an ended run has `(rank, 0, 0)` | Tried: one line in `ledger/fates.py`. It covers 327. But a run with no fault then has open ranges, which P1 allows only where a node died or was cut off, and which the observer fails. A range that is always there also tells of no real loss. It is [bug 328](bug-328-needless-range.md) in every run. |
| Doubt a rank whose first step on record is late | It misses a restart from step 0, and accuses every simulation that spins up first. |
| A rank with no feeder sends its note to the keepers | That helps where only the feeder is missing, and not where the network is. It would put name lookups and a network protocol in every rank's 500 ms. Not built. |
| `Producer()` waits until its start is on record | It breaks the 500 ms. |

**Looked at again.** The argument holds. It rests only on what arrives, so no protocol escapes it.

**Test.** `tests/known/admitted/unseen_node_is_in_no_range.py`, which is expected to fail.

**Ended** by deleting the guess: see [reports say "unknown"](../unknown-in-reports.md).
