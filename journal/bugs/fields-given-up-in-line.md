# Fields were given up while they stood in line

**How it showed.** Four ranks on two feeders put 3,000 steps of a tiny field, 500 a second, on crowded cores. With no fault, 1,883 pairs were dropped as `piece_missing`, and the rest had the chance 1.

**Cause.** A feeder began every put for which it had bytes, and the patience ran from then. A lender's requests go one at a time, so thousands stood in the feeder's own line for longer than the patience.
Each look at the puts went through all of them, which made the line slower still. And a put that has begun is taken to wait for another node, so the keep rate never heard of the backlog.

**Options.**

| | |
|---|---|
| Begin at most so many puts | Behind a dead lender only that many are given up in each patience, and the rings fill |
| Stop the patience whenever a put is in line | A put whose box never comes asks again and again, so in a long line it would wait many times the patience |
| Begin no more while a lender that answered in the last 0.5 s has a line | One slow answer lets in all that wait. That still lost 76 of the 3,000. |
| **The same, until the lender has been silent for half the patience** | A lender that pauses with 32 requests in line holds up the feeder's other puts for that long |

**Fix.** The last. Besides, a put's first turn in line takes none of its patience, and a later request that was made in time is waited for. The same run then lost none.

**Test.** `tests/spanning/test_crowding.py`.
