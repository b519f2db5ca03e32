# What the fixes after the review cost on the hot paths

Three of them touch work that is done at every step: a rank's stopwatch reads more counts ([321](bug-321-frozen-rank.md)), a trainer maps each mean copy-on-write ([302](bug-302-close-in-backward.md)),
and a round waits for more votes ([301](bug-301-minority-wins-the-vote.md)). Commit ef7119d and commit 60ff998, which has those, ran in turn, three times each, on an otherwise idle virtual machine of 32 cores.

| `python -m benchmarks` | Figure | Before: median (range) | After |
|---|---|---|---|
| `handoff --ranks 8` | Longest block, ms | 246 (230 to 263) | 236 (231 to 248) |
| `step --only general_25m --no-peer` | A version, ms | 671 (663 to 674) | 678 (659 to 683) |
| | The trainers' CPU time for a version, ms | 2,060 (1,943 to 2,071) | 2,165 (1,948 to 2,252) |
| `goodput --no-peer --seconds 20` | MB/s | 621 (547 to 662) | 638 (638 to 645) |

The ranges overlap in every row, though the trainers' 5% is about what copy-on-write costs when it is timed alone. The promises held in all runs.
Later mends, such as one more read of the buffers for each batch ([506](bug-506-fitted-buffers.md)) and the wait of [825](bug-825-round-closes-on-a-trainer-that-missed.md), were not timed.
What the fixes cost in availability, and the formats that they changed, is in each bug's entry.
