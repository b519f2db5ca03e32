# What the fixes after the review cost on the hot paths

Three of them touch work that is done at every step: a rank's stopwatch reads more counts ([321](bugs/bug-321-frozen-rank.md)), a trainer maps each mean copy-on-write ([302](bugs/bug-302-close-in-backward.md)),
and a round waits for more votes ([301](bugs/bug-301-minority-wins-the-vote.md)). Commit ef7119d and commit 60ff998, which has those, ran in turn, three times each, on an otherwise idle virtual machine of 32 cores.

| `python -m benchmarks` | Figure | Before: median (range) | After |
|---|---|---|---|
| `handoff --ranks 8` | Longest block, ms | 246 (230 to 263) | 236 (231 to 248) |
| `step --only general_25m --no-peer` | A version, ms | 671 (663 to 674) | 678 (659 to 683) |
| | The trainers' CPU time for a version, ms | 2,060 (1,943 to 2,071) | 2,165 (1,948 to 2,252) |
| `goodput --no-peer --seconds 20` | MB/s | 621 (547 to 662) | 638 (638 to 645) |

The ranges overlap in every row, though the trainers' 5% is about what copy-on-write costs when it is timed alone. The promises held in all runs.
Later mends, such as one more read of the buffers for each batch ([506](bugs/bug-506-fitted-buffers.md)) and the wait of [825](bugs/bug-825-round-closes-on-a-trainer-that-missed.md), came after it.
What the fixes cost in availability, and the formats that they changed, is in each bug's entry.

Commit 51345ad has those mends, and the doorman of [607](bugs/bug-607-handshake-crashes-etcd.md), through which every swap passes. It ran against ef7119d in the same way.

| What ran | Figure | Before: median (range) | After |
|---|---|---|---|
| 1,500 swaps of 2 KB, on three members | A swap, ms | 3.24 (2.78 to 3.25) | 3.72 (3.54 to 3.82) |
| `step --only general_1m --no-peer` | A version, ms | 82.4 (79.3 to 83.5) | 84.5 (83.2 to 84.7) |
| | The trainers' CPU time for a version, ms | 200 (186 to 210) | 227 (223 to 232) |

So a swap takes half a millisecond longer, and the trainers of a small model use about 13% more CPU time. A model with many buffers, which 506's hooks copy, was not timed.

Commit d71185c has the later fixes on the rank's side, to the rounds and to the stagers' stock. It ran against ef7119d in the same way, on both frozen workloads, with windows of 20 s.

| `goodput --no-peer` | Figure | Before: median (range) | After |
|---|---|---|---|
| `default.toml` | MB/s | 648 (611 to 657) | 640 (637 to 652) |
| | Longest block, ms | 111 (111 to 328) | 127 (126 to 141) |
| `layered.toml` | MB/s | 46.9 (46.6 to 46.9) | 45.7 (45.4 to 47.0) |

The ranges overlap, but two of the three layered runs were about 3% slower than any before. Much of so short a window lies within the time in which [an overload is not shed yet](bugs/bug-801-light-load-is-shed.md).

Commit 2af1b75 has the fixes of protocol 6 and format 5. It ran against ef7119d in the same way.

| `goodput --no-peer` | Figure | Before: median (range) | After |
|---|---|---|---|
| `default.toml` | MB/s | 674 (590 to 677) | 651 (648 to 652) |
| | Longest block, ms | 125 (124 to 393) | 117 (96 to 123) |
| `layered.toml` | MB/s | 48.6 (48.5 to 48.7) | 46.7 (46.7 to 46.9) |
| | Longest block, ms | 7 (6 to 14) | 32 (22 to 37) |

The layered workload is about 4% slower, and its ranges do not overlap. Its longest block is some 25 ms longer. Neither was traced to one fix. The promises held in all runs.

## The fixes after cc3b1b97

`python -m benchmarks step --only general_25m --no-peer`, on 32 AMD EPYC cores that ran nothing else, with the two commits in turn:

| Three runs each | cc3b1b97 | fcb98c51 |
|---|---|---|
| A version's median time, ms | 614, 606, 607 | 651, 646, 647 |
| Its mean, allowing for missed rounds, ms | 688, 605, 608 | 728, 663, 685 |
| Eight trainers' processor time for it, ms | 1,978, 1,930, 1,949 | 2,551, 2,607, 2,567 |

A usual version takes about 7% longer, and trainers work about a third more. We take the causes to be the copy of the state, which is now kept at every size, and the check that reads the moments again. They were not timed apart.

At 3d6bd041, which also has the fixes to the history, the stagers' draws and the vote, the same comparison gave medians of 623, 620 and 621 ms against 657, 662 and 661. So those added nothing that shows.

| `goodput --no-peer --seconds 20`, three runs each, in turn | cc3b1b97 | cf8ca18e |
|---|---|---|
| MB/s | 600, 665, 635 | 635, 615, 611 |
| Longest block, ms | 434, 89, 126 | 117, 137, 137 |

The median is 3% lower, within the earlier commit's range. The promises held in all runs. Steps of many small puts were not timed.

At e7e34e05, which also has the fixes for broken links, drains and witnesses, that comparison gave 576, 648 and 663 MB/s against 615, 621 and 631. The median is 4% lower, again within the earlier commit's range.

At 10ccc620, the last of these fixes, it gave 214, 607 and 501 MB/s against 532, 569 and 624. The host was busy: in those six runs its processors were awaited for 3 to 594 s,
and the goodput fell as that wait rose. So this shows no difference either way. The two runs with like waits, of 37 and 26 s, gave 607 against 569.
