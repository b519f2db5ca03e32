# Measuring what the leader adds to a version

**Problem.** At 512 nodes a trainer did 0.67 of what it does among 8, and part of that is time in which every trainer waits for the leader. Nothing measured that part.
`control` asks how many versions a second the leader can make, and had not started for 464 commits: its puppets imitated a stager's `View`, which had gained `testimony`. No test ran it.

## The figures

`python -m benchmarks tail` runs three real keepers with etcd. Puppets compute for 0.5 s, and their exchange moves no bytes. `workloads/tail.toml` is frozen.

| Figure | Definition |
|---|---|
| The tail | From a version's last gradient until one member of every row is told of it. The median over 20 s. |
| `tail_ratio_512`, `tail_ratio_2048` | The tail over that at 8 stagers, in the same run |
| `busiest_thread_share` | Of any thread of a keeper or etcd, over the worst 5 s of that stretch, at 2,048 stagers and 8,192 feeders |
| `takeover_s_512`, `takeover_s_2048` | From killing the leader and its etcd member, halfway through the compute, until a stager is told of a version with 98% of the gradients |

**Measured** at cb4bf2c1, whose leader is as fast as 29413084's, three times on 32 cores of an EPYC that ran nothing else (`benchmarks/results/tail.json`).

| | 8 | 512 | 2,048 |
|---|---|---|---|
| The tail, ms | 13.7, 13.4, 14.3 | 86, 83, 90 | 239, 312, 263 |
| Of it, until the first row is told | 13.0, 13.2, 13.9 | 80, 78, 84 | 215, 298, 246 |
| Of it, from the first row to the last | 0.4, 0.3, 0.3 | 5.7, 5.9, 6.1 | 16, 16, 16 |
| The worst version's tail, ms | 16, 17, 23 | 200, 135, 214 | 594, 756, 830 |
| **The ratio** (targets 2.5; 3) | | **6.27, 6.22, 6.30** | **17.5, 23.3, 18.4** |
| A whole version, ms | 515, 515, 516 | 599, 592, 610 | 753, 847, 776 |
| **The busiest thread** (0.5, at 2,048) | 0.19, 0.19, 0.21 | 0.49, 0.54, 0.54 | **0.67, 0.74, 0.66** |
| **The takeover, s** (1.2; 1.5) | 0.32, 0.38, 0.37 | **1.73, 1.48, 1.99** | **1.94, 2.44, 2.44** |
| The first version after the kill, s | 0.32, 0.38, 0.37 | 1.15, 0.90, 1.40 | 1.94, 2.44, 1.77 |
| Its share of the gradients | 1, 1, 1 | 0.97, 0.03, 0.96 | 1, 1, 0.02 |

A new leader's first version twice had only 16 and 32 gradients, a row's worth. The busiest process of stagers' puppets used 0.11 of a core, and of feeders' 0.33.
`control --calm --stagers 512 --feeders 4096 --seconds 10` gave 8.3, 6.0 and 6.1 versions a second there, at 92, 137 and 136 ms of the leader's thread each.

## Options

| Choice | Options | Why |
|---|---|---|
| Where to read the clock | Wrap the leader's methods; **or the puppets** | A prototype wrapped about a dozen methods, mostly private, and so could tell the swap from the books. But the leader is about to be rebuilt, and a frozen figure must not change its meaning with it. The price: two hops and the puppets' own queues are in the tail, and the leader's part is one phase. |
| Which gradient is the last | The last that was ready; **or the nth, in a version of n** | A leader that left slow ones out would otherwise seem to have a short tail. `counted` shows how many it took. |
| When to kill | At any moment; **or halfway through the compute** | The moment alone would move the figure by up to 0.5 s, and a version on its way would pass for the new leader's. |
| The puppets' view | Add the missing methods; **or use the real `View`** | An imitation falls behind again. Only `Routes` is shared within a process, as it costs the square of the grid. Messages are built by their fields' names. |

**A wrong guess:** that the leader's thread is near 1 at 2,048 stagers. That came from 8 busy cores. With cores to spare it is 0.7, and the tail is still 18 times as long: what matters is when the leader works.
The prototype's ratios were 8 to 9 and 25 to 28. Its tail at 8 nodes was 11 ms, and at the larger sizes about what it is here.

## So that none rots again

`tests/benchmarks/test_every_benchmark.py` fails for a benchmark with no tiny run. Fourteen had one in some test, and the others now have one in `tiny.py`. `gpu`'s is skipped without a GPU.
Only `control` had rotted. `recover` failed at a small size, as its run closed before the retrain: its simulation now keeps its last step until then.
The tiny runs of `overload`, `precision` and `recover` call one measurement and not `main`, which would take minutes.
