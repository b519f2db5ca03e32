# Stalls with no fault, and a version with no spare core

This follows [early-step](early-step.md). `step` had [versions that took 0.3 to 0.7 s longer](performance-history.md#stalls-with-no-fault), and 1.43 of DDP's time with real products.

## The stalls

For each version of `general_25m` we logged page faults, new buffers, collections of garbage, callbacks of over 30 ms, and the keepers' warnings. On eight loaded Intel cores a version took about 900 ms, and three things stood out.

| Cause | How it showed | What was done |
|---|---|---|
| A new leader | The keepers twice took a leader that lacked a core for slow. The next versions took 1,288 and 1,253 ms, and had 2 and 3 of 8 gradients. | It now waits for the stagers: see below. The accusation stays. |
| The first thinning | When overload is declared, every stager drops about 1,800 blocks in one tick. That took 54 to 67 ms of a core, and 115 to 170 ms in all. | Nothing yet. It comes once, and no line of it is large. |
| Buffers that fill | Until then, the stagers' loops touch 100 to 130 MB of new pages a version, since only four steps' worth is warmed. | Nothing |

The last two fall within the 12 versions that `step` times. **Wrong guesses:** garbage collection (one of 35 ms in 23 versions), checkpoints (none is taken), and buffers that are trimmed and taken again (a few MB a version).

**On 32 EPYC cores the thinning was the cause.** In each of six runs, once, the eight stagers' ticks took 607 to 850 ms together. No leader was replaced.
In the two runs on a quiet host, that version took 752 and 755 ms with 7 and 4 gradients, and no other of the 16 timed lost any. In the other four runs it lost none.
Their host was busy, and versions were slow as it took the cores away: 620 ms with 0.4 s of stolen time, and 840 ms with 8 s. No timed version was 0.7 s late, so the longest stalls are not shown to have these causes.
In the quiet pair the old code's median was 626 ms, and that with the changes below 617.

The next design to try keeps a thinning's sieves, and works through their blocks a few hundred a tick.

**A new leader took the stagers that had yet to answer for suspected,** and made a version of the first few gradients. The others then had to fetch that update, and often missed the next round too.
It now plans nothing until all are in its routes, or for its patience, and at most 0.25 s. In the simulator, with 8 nodes, 500 ms of compute, 4 ms of latency and a paused leader, over eight seeds:

| | Gradients lost in the next three versions, of 192 | Seconds for those versions |
|---|---|---|
| Before | 65 | 1.57 |
| It waits until all have answered | 25 | 1.60 |
| It waits until all are in the routes (kept) | 5 | 1.61 |

At the simulator's usual latency all three lose 2, which is why no test had shown it. If a stager is really gone, a takeover is now longer by that wait.

## Processor time with real products

From `perf` on `real_25m`, on those cores. The figures are in % of Headrace's whole, and DDP's are scaled so that the matrix products are equal.

| | DDP | Headrace | Passes over the model: DDP, Headrace |
|---|---|---|---|
| The benchmark's own work | 42 | 42 | |
| Adam, and for Headrace its hashes | 4.5 | 6.3 | 7, 7 |
| Into the buckets or the slot | 1.8 | 1.9 | 2, 2 |
| The kernel, mostly TCP | 8.8 | 12.9 | |
| Sums | 1.6 | 1.1 | |
| Checking `.grad` and the weights | | 3.0 | 0, 2 |
| Hashing slices: received; sent | | 2.1; 1.5 | 0, 3.1 |
| Python: trainers; stagers | 0.8 | 3.1; 11.4 | |
| Keepers and etcd; feeders and ranks | | 5.7; 1.9 | |

A ratio of 1.1 allows about 6 of these points above DDP's. The checks that the promises need, the keepers and the simulation take more than 10. **So this design cannot reach 1.1** where all roles share the trainers' cores.

Three changes were kept. The first two were timed alone, for 25 M values on one Intel core, as medians of nine.

| | Before, ms | After | |
|---|---|---|---|
| A fused Adam is stepped and hashed in registers | 70 | 47 | PyTorch's own takes 47, with no hash. In the cache ours went from 54 to 41. |
| The slot is written a block at a time, so that its loads and stores overlap | 14.0 | 12.1 | Hashing as much takes 9. |
| A slice is hashed as it is received, 256 KiB at a time, in one native call | | | It saves 1.75 passes. Its gain by itself was within the noise below. |

**Wrong guess:** that prefetching during Adam's divisions would be enough. That hid the memory altogether, but the loop became as much slower: 72 ms.

### What else was tried

`real_25m` on eight idle EPYC cores, one run each, in turn with the old code. DDP took 717 and 714 ms. The switches are `patches/crowded-stagers.patch`, against 75491cee.

| | Median version, ms | Participation | The stagers' processor time, ms |
|---|---|---|---|
| The old code, eight runs | 958 to 1,243; their median 1,070 | 0.925 to 1 | 1,965 to 2,824 |
| With the new Adam | 1,032 | 0.988 | 2,203 |
| With the new receiving too, as are the rest (kept) | 940 | 1 | 1,959 |
| Links and sums under `SCHED_BATCH` | 1,023 | 0.988 | 2,137 |
| The whole stager under it, and switching threads every 5 ms | 1,036 | 0.988 | 2,043 |
| Sums on the loop | 968 | 0.988 | 2,036 |
| A trainer steps and hashes on one thread | 970 | 1 | 2,034 |
| Socket buffers of 200 KB, to stay in the cache | 1,079 | 0.912 | 2,208 |
| A stager with no threads | **897** | 1 | **1,607** |

Only the last is clearly outside the old code's range, and it is still 1.25 of DDP. It was not kept: one thread would limit every node that does have a core to spare, and a link cannot give its threads up again.
A rule would have to find out that a machine is crowded before the first link is made.

## Many tensors, and a small model

One replica alone, before these changes, in ms from its gradient to its next digest:

| | Writing the slot | The check | The update | The digest |
|---|---|---|---|---|
| 25 M in 24 tensors | 24 | 7 | 26 | 1 |
| 25 M in 300 tensors | 28 | 15 | 43 | 9 |
| 1 M in 16 tensors | 1.1 | 1.1 | 4.2 | 0.6 |

So each tensor costs 0.13 ms of Python, which would explain 37 of the 59 ms between the medians of `at_step_25m` and DDP. It is spread over planning the sweep, views of seven tensors for each weight, and two walks of the state's tree.
A plan that is kept between steps would have to make the same checks of each tensor, and was not built. At 1 M the trainer's share is small, and the rest is [the chain of messages](cheap-slices.md).
