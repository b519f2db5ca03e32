# How the figures came to be

[docs/performance.md](../docs/performance.md) has the present figures. This file keeps the earlier ones, newest first, with their machines and their misses.

Each figure comes from `python -m benchmarks NAME`. All but `ledger` and `cutting`, which time one part alone, go through the
public API with the ledger, checksums and authentication on. The raw results, older ones too, are in
[benchmarks/results](../benchmarks/results). Nothing here ran on a GPU or on a real interconnect.

Everything from [Before the streamed round](#before-the-streamed-round) on was measured with a round that began only when the backward pass had ended.

## How the present figures were measured

[current.json](../benchmarks/results/current.json) has the main fields of every run. None failed a check, and none was left out. Each series had a new virtual machine of 32 EPYC cores, on which 72 GB of memory were touched first.

| Series | Commit | Order | The host withheld cores in |
|---|---|---|---|
| `step` | 61d505b6 | 29413084, the new code, DDP; three times | The first run, a little |
| `thin` and `bad_link`, beside three faults of `grey` for 18 s each | 61d505b6 | 29413084, the new code; three times | |
| `fleet`, and the peers of `weather` | 61d505b6 | Two runs at a time: old and DDP; new and the thin links' peers; old and new | The first pair |
| `hooked` beside `churning` | c7801bbd, whose package is e7110287's | 29413084, the new code, the peer; three times | The first round |
| `heavy` beside `calm` | e7110287 | The same | The first round, a little |
| `goodput` | e7110287 | 952add5a, 29413084, the new code, the peer; three times | The second and third rounds |
| `step` at 25 M, with its peers | c3d59dbf | The new code, and then each peer; three times | The third run, a little |

- **Two medians lie just outside 29413084's range, on the worse side,** though the ranges overlap: a flapping leader leaves 0.96 of the pace, against 0.97 to 1.02, and `calm`'s longest waits are 14.0 steps, against 13.0 to 13.9. Neither was traced.
- `goodput` at 1 M and `step` at 1 M are level with it. `goodput` is 7% above the first baseline by the medians, and the ranges overlap.
- **A usual version at 25 M is back at 605 ms,** where it was before [the fixes that cost 7%](cost-of-fixes.md#the-fixes-after-cc3b1b97).
- **Sharing the machine flatters the gains at 32 M.** With two such cases on one memory, the old code's extra passes cost more: `churning` gains 1.40 so, and 1.10 alone.
- **DDP kept only 0.651 in `fleet`,** in the run whose host withheld cores. That would make our ratio 1.25, so the page uses its 0.713 from bafda948's series, which gives 1.14.
- **`fleet`'s 0.81 is under the 0.845 of bafda948.** 29413084 gave 0.80 in the same series, so the loss is the machine's or lies before that commit. It was not traced.
- **The peer is no weaker** for having gained cohorts and a grid: with one cohort and no `row` it takes the same paths. It gave 447 to 494 MB/s, against 393 in one run of 29413084's, whose host withheld cores, and 436 to 501 at bafda948. On thin and bad links its shares are within 0.01 of the earlier ones.
- **There was no time** for torchft, `layered.toml`, `handoff`, `teams`, the copies of the model, the other twelve grey faults, or a third run of `fleet`. No GPU could be had.

## What stands in the way of each target

| Target | Reached | What stands in the way | Designs that were tried |
|---|---|---|---|
| 1.5 times the share in `heavy`, `hooked` and `churning` | 1.26, 1.41, 1.40 | The optimizer's passes take 60 to 95 ms of a round, through one shared memory. On a machine of their own, the last two targets lie [beyond the roofline](trainer-seconds.md#the-account-beside-the-roofline). | [Five ways to take the copy](round-end.md#the-designs), [packing](packing.md), [a faster exchange](exchange-roofline.md), [a late mean](late-mean.md), [a lag that grows](trainer-seconds.md#a-gradient-that-is-slow-throughout-a-patch) |
| Twice the peer in `heavy` | 1.43 | It needs a share of 0.78. Even a round's end of 60 ms, the optimizer alone, gives 0.77 on paper. | The same |
| 1.74 times the peer in `calm` | 1.59 | The luck of the slowest of 16 puts [the roofline](uneven.md) at a share of 0.756, which is about 1.68 times the peer's. | Tighter cuts, in two patches; [accumulating](accumulating.md), which the frozen loop does not ask for |
| 1.05 of DDP's time at 1 M | 1.12 | After the last `step` come 6 ms for the mean, 3 for etcd and 12 until the optimizer has ended. A stager's Python [has no large part](exchange-roofline.md#small-slices). | [No threads](cheap-slices.md), kept; native threads; [the keepers' votes](keepers-votes.md), unsafe |
| 0.95 of DDP's and 1.02 of a plain loop's at 25 M | 0.98; 1.06 | [Ten passes over memory](round-end.md#the-problem-and-the-roofline) follow the backward pass, where a plain loop makes seven. | The five designs there; [stepping ahead](early-step.md), an option |
| 1.05 with real products | 1.19 | With no spare core, stagers and keepers take 2.6 to 3.0 core-seconds a version from the trainers. | [Six ways to schedule a stager](calm-stalls.md); the best gave 1.25 then |
| 1.0 with a gradient at `step` | 1.05, from 1.31 | [Python for each of 300 tensors](trainer-seconds.md#what-stands-in-the-way) | No garbage collection in a step, and the faster exchange; both kept |
| 6 copies of the model; 3 for a further trainer | 8.8; 5.8 | [Each trainer needs its own copy of the state](trainer-seconds.md#the-copies-of-the-model), and a slot. | Tracing both heaps, which had nothing to give back |
| 2.7 times DDP on thin links | 2.28 | It needs a version of 635 ms, where it takes 750. One on loopback takes 605, and int8's bytes need 360 ms of the link, which only the backward pass can hide. This is worked out, not traced. | [int8, and smaller slices](int8.md#smaller-slices). Four bits missed the loss's target. Nothing new was tried for 2.7. |
| 2.7 times DDP with a bad link | 2.28 | It needs a share of 0.81, and a calm run on loopback computes for 0.83 of its time. Finding the link takes three slow rounds of those 30 s. This too is worked out. | [Sidelining](slow-nodes.md). Nothing new was tried for 2.7. |
| A share of 0.92 in `fleet` | 0.81 | With no weather at all it is 0.86, for [the round's end and the slowest of 16](strikes.md#where-the-fleets-share-went). | [Strikes and pulses](strikes.md), and the shorter end of a round |
| 1.1 of offline training's loss in the worst regime | 1.96 | With a tenth of replays the network forgets, and a burst's share can only come from another regime. | [Ten rules](replay-weights.md#with-few-replays-the-make-up-crowded-out-the-beginning), of which none came under 1.5 |

## The figures of bafda948

What docs/performance.md said until 61d505b6, in the parts that have since been measured again. Bold figures missed their targets. Unless a commit is named, a figure is of bafda948.

**Slow and failing nodes**

One run of `weather`, on 16 cores. Each node has a network namespace with a capped link, and every system meets the same faults.

| Conditions | Headrace | Peer | Figure | Target |
|---|---|---|---|---|
| 16 trainers, 4 M parameters, 500 ms of compute, no faults | 29.4 MB/s | 29.4 | 1.00 times | |
| The same with the pauses, slow nodes and congestion of a job on 2,048 nodes | A share of **0.845** | 0.71 | **1.19** times | 0.9; 1.25 |
| The same, against SST into torchft | | 0.71 | 1.19 times | 1.15 |
| 8 trainers, 25 M, 500 ms: the 30 s after one link falls from 10 to 1 Gbit/s | 10.8 MB/s | 5.0 | 2.14 times | 2 |
| 8 trainers, 50 ms: the healthy nodes' pace over their calm one, under each of 15 slow, lossy, flapping or paused nodes and keepers | 0.90 to 0.98 under 13 | | **0.88** | 0.9 |

The worst two are a throttled leader and a leader's flapping link. A second run of those gave **0.84** and 1.00. Alone on 32 cores, at ee4dc825, the throttled leader left 0.96 to 1.00 in three runs.

**Thin links**

With `training.wire_dtype = "int8"`, gradients travel in 0.26 of float32's bytes. It needs the package's C extensions: NumPy packs 35 times more slowly.
In the same run of `weather`, at 25 M parameters and 1 Gbit/s, goodput was **2.31** times DDP's (target 2.4), and **1.34** times that with DDP's 16-bit hook (1.45).

**Uneven work**

One run of `uneven`, on 16 cores. A *bias* is the distance between the mix that was offered and the mix that was used, from 0 to 1.

| Conditions | Figure | Headrace | Target |
|---|---|---|---|
| Samples of 1 KB to 1.6 MB, and 4 of 16 trainers 1.5 times slower | Share; over the peer's | **0.71; 1.42** | 0.8; 1.74 |
| | Work discarded; bias by size; by time | 0.012; 0.019; 0.046 | 0.05 |
| | A sample's wait, 99th percentile, in steps | **13.7** over 30 s; 2.4 over 60 s at 58470f84 | 4 |
| The same with a fifth of the load that trainers could take | Time spent computing | **0.655** | 0.8 |
| Compute times with a spread of 0.3, in a loop that [accumulates](accumulating.md) | Share | 0.87 | 0.85 |

With [a model of 32 M parameters](mid-size-cases.md) on 8 trainers, the median of three runs had these figures. The shares are at 945c4377, in turn with the last release.
The ratios to the peer are from before the round's end was shortened, with the peer on 16 more cores meanwhile.

| Conditions | Share | Over the last release's (target 1.5) | Over the peer's |
|---|---|---|---|
| `heavy`: a heavy tail of sizes, and a gradient that is known only at `step` | 0.58 | **1.19** | **1.26** (target 2) |
| `hooked`: a spread of 0.3, and a hook on the optimizer | 0.54 | **1.24** | **0.77** |
| `churning`: a trainer, a node or the leader is killed every 15 s | 0.63 | **1.10** | 0.97 |

**Goodput**

`goodput` on its frozen workloads, for 30 s in place of 60. A node pauses for 2 s in every 10. Each system ran three times, in turn. Figures are MB/s.

| Workload | Headrace | d9f578cf | The first baseline | Peer | Over the peer |
|---|---|---|---|---|---|
| `default.toml`: 16 trainers, 1 M parameters, 50 ms | 648, 667, 638 | 631, 643, 634 | 459, 583, 573 | 436, 499, 501 | 1.49, 1.34, 1.27 (target 1.25) |
| `layered.toml`: 8 trainers, 25 M, 500 ms | 49.0, 48.7, 48.9 | 46.3, 46.2, 46.3 | | 43.8, 44.9, 44.9 | **1.12, 1.08, 1.09** (1.2) |

`slice.toml` has 16 simulation nodes and 2 trainers at the design's full rate. One run used 995 of 1,168 MB/s, on memory that had been touched before. [Untouched memory is much slower](stream-speed.md#why-it-trained-on-half).

**The time for a version**

`step`, with 8 trainers, fused Adam, default settings and no faults. Each figure is one run of Headrace's mean time over DDP's, so less is better.

| Parameters, compute | Ratio | Target | Over DDP that steps during the backward pass |
|---|---|---|---|
| 1 M, 50 ms | **1.12, 1.13, 1.07** | 1.0 | 1.06, 1.09, 1.07 |
| 25 M, 500 ms | **1.03,** 0.95, 1.00 | 1.0 | 1.11, 1.02, 1.07 |
| The same runs, over loops that exchange nothing | **1.10,** 1.02, 1.04 | 1.05 | |
| 100 M, 2 s | **0.953** | 0.95 | 1.12 |
| 25 M in 300 tensors, known only at `step` | **1.18** | 1.0 | |
| 25 M, with real products and no core to spare | **1.20** | 1.1 | |

In three of these runs, trainers missed 1 to 3% of rounds. [Thinning is one cause](calm-stalls.md).
Trainers also pay for [a copy of the state](../docs/reference/training.md#the-copy-of-the-state), which the figures for over four nodes leave out. With that and other fixes, a usual version at 25 M [takes about 7% longer](cost-of-fixes.md#the-fixes-after-cc3b1b97). Memory and other models were measured earlier.

**How long the simulation is blocked**

The longest that any rank was held in one step, in each run of [`goodput`](../docs/performance.md#goodput). The limit is 500 ms.

| Ranks, together putting | Less waits for a core | With those waits | SST |
|---|---|---|---|
| 64; 100 MB a step | 25 to 38 ms | 35 to 53 ms | 16 to 119 ms |
| 64; 2 GB | 107 to 137 ms | 163 to 203 ms | 1,128 to 1,598 ms |
| 32; 23 GB | 399 ms | **578 ms** | |

**At earlier commits**

| What | Figure | Target | Commit |
|---|---|---|---|
| More copies of the model than a plain loop: a node; each further trainer | **6.7; 5.2** | 6; 2 | 563d7217 |

## How bafda948 was measured

[bafda948.json](../benchmarks/results/bafda948.json) has the main fields of every run. None failed a check, and none was left out. There was an hour of machine time, in three new virtual machines.

- `goodput` had the first to itself, for windows of 30 s. The order, three times over, was 952add5a, d9f578cf, bafda948 and the peer. The first baseline's 459 MB/s was the machine's first work, on untouched memory, so trust its other two runs. The gain over d9f578cf is 5.6% on `layered.toml`. On `default.toml` it is 2%, and the ranges overlap.
- In the other two machines, 64 and 96 GB of memory were touched first. `weather` ran as two halves side by side, and `step` alone.
- `uneven`, `fanout`, `cutting`, `recover` and the second run of two grey faults ran side by side. The cores waited for their host for 8% of their working time then, and for 21% in `straggler`. In `weather` and `step` it was under 0.4%.
- **A throttled leader costs more than it did:** 0.882 and 0.843, against 0.958 at 58470f84 and 0.922 at 81ecc42a. The commits did not run in turn, and the loss is not traced. We guessed d4823be8, since which a new leader hears every stager before it plans, but [that was wrong](last-checks.md#wrong-guesses).
- `uneven`'s wait of 13.7 steps first looked like a loss too, beside 2.4. It goes with the window: all six earlier runs of 30 s gave 12.6 to 14.4.
- There was no time for `topology`, `teams` at 1 B, followers, `control` with kills, or the other cases of `step` and `uneven`.

## Before the figures of bafda948

What docs/performance.md said until then. Bold figures missed their targets.

**Slow and failing nodes**

`weather` at 75aa4c9c, and the last row at 58470f84: one run on 16 cores. Each node has a network namespace with a capped link, and every system meets the same faults.

| Conditions | Headrace | Peer | Figure | Target |
|---|---|---|---|---|
| 16 trainers, 4 M parameters, 500 ms of compute, no faults | 28.9 MB/s | 29.5 | 0.98 times | |
| The same with the pauses, slow nodes and congestion of a job on 2,048 nodes | A share of **0.84** | 0.71 | **1.19** times | 0.9; 1.25 |
| The same, against SST into torchft | | 0.71 | 1.18 times | 1.15 |
| 8 trainers, 25 M, 500 ms: the 30 s after one link falls from 10 to 1 Gbit/s | 10.7 MB/s | 5.1 | 2.10 times | 2 |
| 8 trainers, 50 ms: the healthy nodes' pace over their calm one, under each of 15 slow, lossy, flapping or paused nodes and keepers | 0.94 to 1.00 under 14 | | **0.875** | 0.9 |

The worst fault is one node after another pausing for 0.3 s. Earlier runs gave **0.84** to 0.91 for it, and **1.84** to 2.15 for the bad link.

**Thin links**

With `training.wire_dtype = "int8"`, gradients travel in 0.26 of float32's bytes. It needs the package's C extensions: NumPy packs 35 times more slowly.
In the same run of `weather`, at 25 M parameters and 1 Gbit/s, goodput was **2.30** times DDP's (target 2.4), and **1.34** times that with DDP's 16-bit hook (1.45).

At equal versions, held-out loss was 1.000 of float32's for the example, 1.003 for a small FNO and 1.002 for a small transformer (target 1.005; `rounding`, the means of three seeds; the worst seed gave 1.006).

**Uneven work**

`uneven` at 58470f84, and the light load at 75aa4c9c: one run of 60 s for each case, on 16 cores. A *bias* is the distance between the mix that was offered and the mix that was used, from 0 to 1.

| Conditions | Figure | Headrace | Peer | Target |
|---|---|---|---|---|
| Samples of 1 KB to 1.6 MB, and 4 of 16 trainers 1.5 times slower | Share; over the peer's | **0.69; 1.50** | 0.46 | 0.8; 1.74 |
| | Work discarded; bias by size; by time | 0.012; 0.013; 0.050 | | 0.05 |
| | A sample's wait, 99th percentile, in steps | 2.4 | | 4 |
| The same with a fifth of the load that trainers could take | Time spent computing | **0.69** | | 0.8 |
| Snapshots of 10 to 96 MB, in batches of one | Share | **0.845** | | 0.85 |
| Compute times with a spread of 0.3 | Share | 0.555 | 0.55, at 81ecc42a | |
| The same in a loop that [accumulates](accumulating.md) | Share | **0.83**, near d9fc05cb | | 0.85 |

With snapshots and accumulating, that wait is 11 and 14 steps, and the bias by time 0.08 and 0.11, chance included.
Kills, a crash of everything, a burst and a late start [met their targets](performance-history.md#before-the-figures-of-75aa4c9c) at 81ecc42a.

**Goodput**

| Conditions | Headrace, MB/s | Peer | Ratio | Target | Benchmark, commit |
|---|---|---|---|---|---|
| A node pauses for 2 s every 10 s; 8 trainers, 25 M parameters, 500 ms | 46.6, 47.9, 47.5 | 44.6 | **1.06** | 1.2 | `goodput` on `layered.toml`, 78da1b0 |
| The same on 16 cores, for 30 s | 38.3, 41.1, 42.4 | No result | | | 946c194b |
| No pauses; 16 trainers, 1 M, 50 ms | 481 | | **0.83** | 1.0 | `goodput`, 674994e |
| 16 machines with links of 800 Mbit/s; 25 M, 3 s | 16.8, 16.8, 16.8 | 16.8, 17.9 | **0.94** to 1.0 | 0.95 | `scaling` on `machines.toml`, bd7eaf9 |
| The same, with the pauses | 14.5, 14.6 | 15.7 | **0.93** | 1.1 | The same |

Whether the second row is lower for its cores or for its code is not known.
On the default workload, for 30 s, 75aa4c9c gave 674, 678 and 676 MB/s, in turn with the last release's 603, 654 and 643. [On untouched memory](stream-speed.md#why-it-trained-on-half), `slice.toml` used 601 and 505 of 1,168 MB/s.

**The time for a version**

`step` at 75aa4c9c, with 8 trainers, fused Adam and no faults. Each figure is one run of Headrace's mean time over DDP's, so less is better.

| Parameters, compute | Ratio | Target |
|---|---|---|
| 25 M, 500 ms | **1.19;** at 563d7217, 1.00, 0.99 and 0.98 of one run of DDP | 1.0 |
| The same runs, over DDP that steps during the backward pass | 1.27; 1.08, 1.06, 1.05 | |
| The same runs, over loops that exchange nothing | **1.28; 1.06,** 1.05, 1.04 | 1.05 |
| 1 M, 50 ms | **1.20** | 1.0 |
| 25 M in 300 tensors, known only at `step` | **1.20** | 1.0 |
| 25 M, with real products and no core to spare | **1.43** | 1.1 |
| 25 M, four trainers to a stager | 1.05 | 1.15 |

Three of these runs had a version that took 0.3 to 0.7 s longer, and trainers missed rounds. [Thinning is one cause](calm-stalls.md). The first run's median version took 1.02 of DDP's.
[`step_ahead=True`](early-step.md#it-is-not-the-default) gained 1.5% in the median, for three more copies of the model.

A training node holds up to **6.7** more copies than a plain loop (target 6), and each further trainer **5.2** (2), in one run at 563d7217. Up to four trainer nodes also pay for [a copy of the state](../docs/reference/training.md#the-copy-of-the-state).

An FNO and a transformer with an AdamW that is not fused took 0.85 to 1.02 of DDP's time. With SGD or a fused AdamW it was **1.21 to 1.32** ([one run](early-step.md#on-models-that-it-was-not-tuned-to) of `loops`, on five busy cores).

**Pauses**

The longest extra wait of any other trainer, when one process is frozen for 2 s. One run of `straggler` at 3537acd with 32 trainers, on a machine that also ran tests. The peers' run was on an idle Xeon.

| What pauses | Headrace | Target | DDP | torchft, with 12 trainers |
|---|---|---|---|---|
| A trainer | 93 ms | 100 | | |
| A whole node | 174 ms | 300 | 2,030 | 383 |
| A keeper, or torchft's lighthouse | **1,697 ms;** 452 in a quieter run at 5e9dccb | 750 | | 2,030 |

**How long the simulation is blocked**

The longest that any rank spent in Headrace in one step, while nodes paused. The limit is 500 ms. Three runs of `goodput` each, at 78da1b0.

| 64 ranks, together putting | Less waits for a core | With those waits | SST, on an idle Xeon |
|---|---|---|---|
| 100 MB a step | 6.6 to 6.8 ms | 20 to 26 ms | |
| 2 GB a step | 79 to 137 ms | 128 to 231 ms | 1,217 to 1,834 ms |

Through [the ADIOS2 plugin](adios2-plugin.md#blocking), in one run on a busy machine, a step of 64 MB took 13 ms, and at most 62 ms with the feeder paused or killed.
With steps of 1 GB the longest was 402 ms. Through [the SST bridge](../docs/guides/adios2-and-openpmd.md#the-writers-settings), a pause of 2 s blocked the writer for **1.6 s**.

**Teams**

Two [teams](../docs/guides/teams.md) of four under FSDP2, against PyTorch's hybrid sharding, with 1 B parameters, a bfloat16 wire and 1 s of compute, under tcmalloc.
These are the parts of `teams --only 1b --links 1`, each run once on 32 cores, before saves and joins were made faster.

| | Headrace | Hybrid sharding | Figure | Target |
|---|---|---|---|---|
| A version, the median | 18.7 s | 19.3 s | 0.97 times | 1.0 |
| A node's peak memory, through a join and commits | 44.7 GB | 20.3 GB | **3.1** more copies of the model, besides a small run's copy of the state | 2.5 |
| The second team joins | 83 s | | **1.9** times a plain transfer of the state and two versions; 2.2 beside a commit | 1.5 |
| A version, the mean, with a commit each minute | 22.6 s | | **0.83** of the goodput with none | 0.97 |

The peer took 18.2 s in an earlier run, so the two are level. Both take many times as long as their compute, so this says little about GPUs. [The journal](teams.md#two-teams-at-a-billion-parameters) has more.

**Several runs on one stream**

With [four runs](../docs/guides/several-models.md), a rank's median put took 0.97, 1.02 and **1.21** times as long as with one (target 1.15). One run varies as much.
While one was paused, killed or slowed, the worst other kept 0.986 to 0.999 of its goodput (0.95). Those are [three runs](several-runs.md) of `fanout`, at 1821a33c.

**Followers**

With 64 followers of a 25 M model, of which eight paused, training kept 0.99 to 1.01 of its goodput (target 0.97).
A follower's lag at the 95th percentile was 1.4 to 1.7 s (2), and at worst 4.3. Those are [three runs](following.md) of `fanout`, of 12 s each.

**Scale**

**The leader's one thread limits a large run.** In `control`, puppets play the stagers and feeders. Each figure is one run, at 384fdafb or shortly before: see [the journal](control.md).

| Stagers; feeders | The start, s | Versions a second (target 10) | Busiest thread (0.5): in calm; at the worst | Most sockets (256) |
|---|---|---|---|---|
| 512; 4,096 | 14 | **8.0** | **0.77; 0.96** | 117 |
| 2,048; 8,192 | 24, 36 | **3.1, 1.9** | **0.91; 0.98** | 179 |

**Is the mix fair, and does it learn?**

| Conditions | Figure | Target | Benchmark, commit |
|---|---|---|---|
| Overload of 3 and 10 times, on 8 cores; two runs | Bias of what is used, by rank, time, size or kind: 0.005, 0.020 | 0.05 | `overload`, 78da1b0 |
| | Bias of the worst trainer: 0.018, **0.068** | 0.05 | |
| | Shed before it left the simulation: 99% of what was dropped | 90% | |
| | Growth of memory: 4% | 5% | |
| Turbulence, with stalling trainers | Held-out loss over shuffled offline training's: 1.05 in the hardest region | 1.15 | `learning` † |
| | In the region where that ratio is largest: 1.29, **1.453, 1.47; 1.40** after training on | 1.45; 1.25 | 814f7303 |
| The same with a fifth of the load that trainers could take; one run on a busy machine | 1.14 in the hardest region | 1.15 | [`learning`](slow-simulations.md) |
| Five jobs on 1 to 4 nodes | Held-out loss in the worst third: 1.00 of one job's, and 2.00 if nothing is saved | 1.1 | [`learning`](carry-over.md) † |
| | Error of the reported held-out loss: 0.04 | 0.1 | |
| One job, with each stager killed twice | 1.00 of the undisturbed job's | 1.1 | † |
| Diverged halfway, and retrained from the best checkpoint | 1.00 of a sound run's loss; the verdict after 14 versions; 0.6 s with no version | 1.15; 50; 5 s | [`recover`](retraining.md#what-it-gains) † |
| 400 small trainings, some with wrong rates | "Diverging" within 50 versions: 50 of 50 with a squared error, and **39 of 49** with other losses. No false alarm in 189. | All | [`diverging --first 5000`](diverging.md) |

† Seed 0, once, at 9b8686df, with the parts side by side on 6 to 9 cores each.

**Several network cards**

Two nodes exchanged 256 MB **1.88 to 1.93** times as fast on [two cards](../docs/guides/machines.md#several-network-cards) of 1 Gbit/s as on one (target 1.8): three runs of `teams --only stripes`, in network namespaces on 8 EPYC cores.
Four nodes with 16 MB gained [only **1.3 and 1.5** times](stripes.md#two-capped-cards), on busy cores.

**Moving samples**

From ranks to shuffled batches, with no compute, a trainer got 1,332 and 1,555 MB/s. That is **1.5 and 1.7** times SST's (target 2), for **3.2 and 3.5** times the processor time of a TCP hop (2.5): two runs of `stream` at 432a5b3, on an idle Xeon.
Putting took **1.52 to 1.68** times as long as a plain copy there (1.5; five runs of `handoff`), and 1.12 in one later run on 8 EPYC cores.
By the tiles' shape, a feeder [cuts](cutting.md) **1.98** to 4.3 GB a second (2; one run, on a busy Xeon).

**The ledger**

With the records of 4,096 simulation nodes and 512 trainers, an audit was 5.1 times as fast as the run (target 4), and the ledger grew by 9.9 GB an hour, or 0.53 with `shrink_after_s`.
Keepers on 8 cores could write 2.18 times that rate (2). On busy cores it was **1.07** and **0.68,** so give them idle ones. These are [single runs](performance-history.md#the-ledger) of `ledger`.

## Goodput at 75aa4c9c

`goodput --no-peer` on 32 EPYC cores. The first two rows ran in turn, with `--seconds 30`. The promises held in every run.

| | MB/s | Longest block, ms | With waits for a core | Longest gap, ms | Memory, GB |
|---|---|---|---|---|---|
| d9f578cf | 603, 654, 643 | 407, 109, 127 | 1,396, 175, 168 | 514, 209, 184 | 26 to 28 |
| 75aa4c9c | 674, 678, 676 | 126, 114, 117 | 161, 158, 163 | 202, 169, 179 | 26 to 27 |
| 75aa4c9c on `slice.toml`, which offers 1,168 MB/s | 601 | 402 | **612** | 4,098 | 94 |

The medians differ by 5%. The cores waited longer for their host in the older commit's runs (6 to 18 s, against 3 to 6), which may be part of that. Our time limit ended `slice-large.toml` before it gave a figure.

## Stalls with no fault

`step` at 75aa4c9c, once, on 32 idle EPYC cores. Times are in ms. The ratio is of means, and charges Headrace for missed rounds.

| Case | Median | Mean | Longest | Participation | DDP: median, mean, longest | Ratio | The ratio before |
|---|---|---|---|---|---|---|---|
| `general_1m` | 76 | 79 | 110 | 1 | 65, 66, 76 | 1.20 | 1.12 |
| `general_25m` | 627 | 686 | 1,120 | 0.948 | 613, 611, 654 | 1.19 | 1.05 to 1.14, on 16 cores |
| `at_step_25m` | 801 | 859 | 1,122 | 0.958 | 742, 744, 775 | 1.20 | 1.08 |
| `real_25m` | 996 | 1,077 | 1,666 | 0.988 | 743, 763, 889 | 1.43 | 1.35 |
| `shared_node_25m` | 639 | 639 | 648 | 1 | As for `general_25m` | 1.05 | 1.09 |

The earlier ratios are from other machines of the same kind, so these alone do not show a regression. The stalls were [traced later](calm-stalls.md).
So we ran the code from before the native step in turn with the new, on one machine and without DDP. A run at 25 M has about 16 versions.

| | 1 M: mean | 25 M: mean | Median | Longest | Participation |
|---|---|---|---|---|---|
| 05fb3a0e | 85.7 (on a busy host), 74.2, 75.9 | 698, 664, 714 | 670, 642, 665 | 908, 885, 971 | 0.99, 0.99, 0.979 |
| 30877694 | 75.4, 74.0, 77.1 | 636, 631, 633 | 627, 622, 622 | 749, 712, 781 | 1, 1, 0.99 |

That shows no regression: 25 M is 9% faster, and the older code has such stalls too.

**Wrong guess.** At 563d7217, two of three runs that [stepped early](early-step.md#it-is-not-the-default) had such a stall, and none of three that did not. So we blamed the early step. These runs did not step early.

`topology` at 58470f84 gave no figure: our limit of 210 s ended it during the run with 512 trainers.

## Before the figures of 75aa4c9c

These are the passages of the manual that were then replaced or shortened.

**Slow and failing nodes.**

`weather` at 81ecc42a: one run on 16 cores. Each node has a network namespace with a capped link, and every system meets the same faults.

| Conditions | Headrace | Peer | Figure | Target |
|---|---|---|---|---|
| 16 trainers, 4 M parameters, 500 ms of compute, no faults | 29.3 MB/s | 29.6 | 0.99 times | |
| The same with the pauses, slow nodes and congestion of a job on 2,048 nodes | A share of **0.84** | 0.71 | **1.18** times | 0.9; 1.25 |
| The same, against SST into torchft | | 0.71 | 1.18 times | 1.15 |
| 8 trainers, 25 M, 500 ms: the 30 s after one link falls from 10 to 1 Gbit/s | 9.3 MB/s | 5.1 | **1.84** times | 2 |
| 8 trainers, 50 ms: the healthy nodes' pace over their calm one, under each of 15 slow, lossy, flapping or paused nodes and keepers | 0.91 to 1.00 | | 0.91 | 0.9 |

Two runs of the bad link at af117537 gave 2.06 and 2.15. The worst of the 15 faults is one node after another pausing for 0.3 s, where three runs of 15 s at 610c4d1d gave **0.84,** 0.91 and **0.89**.

**Thin links.**

With `training.wire_dtype = "int8"`, gradients travel in 0.26 of float32's bytes. It needs the package's C extensions: NumPy packs 35 times more slowly.
In the same run of `weather`, at 25 M parameters and 1 Gbit/s, goodput was **2.21** times DDP's (target 2.4), and **1.27** times that with DDP's 16-bit hook (1.45).

**Uneven work.**

`uneven` at 81ecc42a: one run of each case, on 16 cores. A *bias* is the distance between the mix that was offered and the mix that was used, from 0 to 1.

| Conditions | Figure | Headrace | Peer | Target |
|---|---|---|---|---|
| Samples of 1 KB to 1.6 MB, and 4 of 16 trainers 1.5 times slower | Share; over the peer's | **0.69; 1.50** | 0.46 | 0.8; 1.74 |
| | Work discarded; bias by size; by time | 0.008; 0.008; 0.050 | | 0.05 |
| | A sample's wait, 99th percentile, in steps | 2.5 | | 4 |
| The same with nodes or stagers killed | Goodput kept; worst trainer's bias | 0.97; 0.06 | | 0.88; 0.1 |
| The same after a crash of everything | Time to rejoin, over one plain transfer | 3.4 | | 5 |
| The same with a fifth of the load that trainers could take | Time spent computing | **0.68** | | 0.8 |
| Snapshots of 10 to 96 MB, in batches of one; at 192d97a5, on 4 busy cores | Share | **0.77** | | 0.85 |
| | Work discarded; bias by size | 0.018; 0.020 | | 0.05 |
| Compute times with a spread of 0.3 | Share | 0.54 | 0.55 | |
| The same in a loop that [accumulates](accumulating.md) | Share | **0.82** | | 0.85 |
| A burst of five times the load | Its share of batches, over its share of the stream | 0.96 | | 0.85 |
| A first batch of 60 s | Share dropped meanwhile | 0 | | 0 |
| 134 MB a rank and step | The first step's block, over a later one's | 0.84 | | 1.5 |

In a window of 30 s, not 60, the 99th percentile of the wait is **13** steps. With snapshots or accumulating it is 13 to 20, and the bias by time is 0.10 to 0.21, chance included.

**The time for a version.**

`step`, with 8 trainers, fused Adam and no faults. Each figure is one run of Headrace's time over DDP's, so less is better.

| Parameters, compute | Ratio | Target | Over DDP that steps during the backward pass | Commit |
|---|---|---|---|---|
| 25 M, 500 ms, on 16 cores | **1.14, 1.05, 1.09** | 1.0 | 1.26, 1.13, 1.19 | 946c194b |
| The same, over loops that exchange nothing | **1.31, 1.19, 1.32** | 1.05 | | 946c194b |
| 25 M with `step_ahead=True` | **1.02** | 0.95 | 1.10 | e3a46bd6 |
| 1 M, 50 ms | **1.12** | 1.0 | 1.05 | e3a46bd6 |
| 25 M in 300 tensors, known only at `step` | **1.08** | 1.0 | | e3a46bd6 |
| 25 M, with real products and no core to spare | **1.35** | 1.1 | | e3a46bd6 |
| 100 M, 2 s, with `step_ahead=True` | **1.02** | 0.95 | 1.13 | 674994e |
| 25 M, four trainers to a stager | 1.09 | 1.15 | | 674994e |

In the first row a version took 759, 703 and 760 ms, in turn with the last release's 774, 753 and 811. The gap to DDP goes on [checking each replica](one-pass.md), and on [the end of the round](streamed-round.md#where-the-rest-goes).

Up to four trainer nodes also pay for [a copy of the state](../docs/reference/training.md#the-copy-of-the-state): 21 ms at 25 M. A lone trainer adds 39 ms for its second update, and 24 for digests (at 8283da78, the median of three).
A training node holds 5.4 more copies of the model than a plain loop (target 6), each further trainer **3.8** (2), at 674994e. [Stepping during the backward pass](../docs/reference/training.md#speed) adds **three** for each trainer with Adam, and is the default for a small state.

An FNO and a transformer with real products and an AdamW that is not fused took 0.85 to 0.98 of DDP's time through a plain loop, Lightning and Accelerate, and up to 1.02 with clipping. With SGD or a fused AdamW it was **1.21 to 1.32.**
That is [one run](early-step.md#on-models-that-it-was-not-tuned-to) of `loops --trainers 2`, on five cores of a busy Xeon.

**How long the simulation is blocked.**

Through [the ADIOS2 plugin](adios2-plugin.md#blocking), in one run on a busy machine, a step of 64 MB took 13 ms, and at most 62 ms with the feeder paused or killed.
A `Put` that there is no time to copy costs the plugin about 0.15 µs of processor time, and ADIOS2 itself 0.6 µs even with its null engine (`python -m benchmarks plugin`, one run on a busy machine).
With steps of 1 GB the longest was 402 ms. Through [the SST bridge](../docs/guides/adios2-and-openpmd.md#the-writers-settings), a pause of 2 s blocked the writer for **1.6 s**.

**Teams.**

The peer took 18.2 s in an earlier run, so the two are level. Saves have since been changed to [end in time](teams.md#two-teams-at-a-billion-parameters), which has not been measured.
With 100 M parameters in teams of eight, a version took 4.05 s against 4.04, in one run at af117537. Both sides take many times as long as their compute, so this says little about GPUs.

**Several runs on one stream.**

`python -m benchmarks fanout --only runs` puts [four runs](../docs/guides/several-models.md) on two ranks, each of which puts 16 MB four times a second. Two runs can use the whole stream, and two are overloaded. Three runs, side by side on ten cores each.

| | Measured | Target |
|---|---|---|
| `block_ratio`: a rank's median put with four runs, over that with one (2.0 to 2.2 ms) | **1.151, 1.153, 1.174** | At most 1.15 |
| `goodput_kept`: the worst other run's goodput over its own alone, while one is paused, killed or ten times slower | 0.959, 0.972, 0.972 | At least 0.95 |

**Followers.**

`python -m benchmarks fanout --only followers` has 64 followers of a 25 M model, of which eight are paused in mid-run. They share the machine with the eight trainers. Three runs, of one 12 s turn each:

| Figure | Target | Measured |
|---|---|---|
| `followed_goodput_kept` | 0.97 or more | 0.989, 0.989, 1.009 |
| `follow_lag_s`: from any version's decision until a follower has it or a later one, 95th percentile | 2 or less | 1.73, 1.41, 1.39; at worst 4.3 |
| The same, for the versions that were delivered | | 1.07, 0.81, 0.80 |

**Scale.**

At 1 M that is 2.2 GB/s in all, or a sixth of what was offered. The five promises held, and in the three runs no rank was blocked for over 274 ms, or 1,596 ms with its waits for a core.
Before the fix, another run at 10 M stood still for **38 s.** At 10 M the bias by rank was **0.13,** and **0.083** among 24 nodes, where it came from the first four steps (target 0.05). [The journal](full-size.md) has the rest.

**Several network cards.**

Two nodes exchanged 256 MB **1.88 to 1.93** times as fast on [two cards](../docs/guides/machines.md#several-network-cards) of 1 Gbit/s as on one (target 1.8): three runs of `teams --only stripes`, in network namespaces on 8 EPYC cores.
In single runs on busy cores, four nodes gained 1.83 times with 96 MB, and only **1.3 and 1.5** with 16 MB.
With 32 MB on cards of 400 Mbit/s, [a card that failed](stripes.md#a-card-that-fails) made one round take up to 1.7 s, where one card needs 0.75.

**Moving samples.**

On an idle Xeon of 32 cores, at 432a5b3, before gradients were summed during the backward pass.

| Conditions | Figure | Target | Benchmark |
|---|---|---|---|
| From ranks to shuffled batches, with no compute; two runs | 1,332 and 1,555 MB/s a trainer, which is **1.5 and 1.7** times SST's | 2 | `stream` |
| | **3.2 and 3.5** times the processor time of one plain TCP hop | 2.5 | |
| A node's ranks put 1.46 GB; five runs | **1.52 to 1.68** times as long as a plain copy | 1.5 | `handoff` |

One run of `handoff` on 8 EPYC cores, with newer code, gave 1.12. By the shape of the tiles, a feeder [cuts](cutting.md) **1.4** to 3.4 GB a second (target 2; one run of `cutting` at a40bb33b, on a busy Xeon, with no network).

**The ledger.**

`ledger` writes the records of 4,096 simulation nodes and 512 trainers. This is one run of ten minutes, on 8 cores of a busy machine. [More on it](performance-history.md#the-ledger).

| | Measured | Target |
|---|---|---|
| An audit's speed, over the run's own; its memory | 5.1; 1.4 GB | 4; 8 |
| Asking for one sample's fate, with the index of a whole day | 1.4 s | 2 |
| Read by a keeper as it restarts | 18 MB | 100 |
| Disk, GB an hour; with `shrink_after_s` | 9.9; 0.53 | 5, with it |

Three keepers on 8 cores could write and compact 2.18 times that rate of records (target 2), but less with `shrink_after_s`. On busy cores it was **1.07** and **0.68,** so give the keepers idle ones.

**Modelled.**

These are **not measured.** Over [a model of capped links](modelled-links.md), at 4ad74be1, 512 calm nodes keep 0.95 of the pace of 8, at 1 M and 100 M parameters (target 0.9).
With a slow, a lossy and a paused node it is **0.81** and **0.63** of the calm pace of 8. No case of 2,048 nodes has finished, and the model has not been checked against real links.

In each case it is [what the trainers take](../docs/guides/sizing.md) that sets the share.
Given the links' measured speeds, it put the goodput of [the runs above](../docs/performance.md#scale) 9% too high at 1 M parameters and 48% too high at 10 M, and it was adjusted after seeing those runs.
Given links' nominal speeds, its versions were [6 to 23% too short](own-links.md#plan-against-these-runs), and with 0.7 of those speeds within 14%.
On machines that are short of cores it [has been much further off](planning.md).

The table comes from `headrace plan`, for the case that Headrace was designed for: 4,096 simulation nodes that offer 300 GB/s, and 512 trainers.
Samples have 64 KB, half of each batch is replayed, and links have 25 Gbit/s and 0.1 ms.

| `--parameters` | `--compute-ms` | `--batch` | A version, ms | Goodput, GB/s | Share trained on |
|---|---|---|---|---|---|
| 1 M | 50 | 128 | 70 | 31 | 10% |
| 1 M | 50 | 512 | 70 | 123 | 41% |
| 25 M | 500 | 512 | 615 | 14 | 4.7% |
| 100 M | 500 | 512 | 1,073 | 7.9 | 2.6% |

`topology` puts as many nodes on one busy machine, with almost no data and 8,000 parameters. In one run at bd7eaf9, no process had over 110 sockets, and versions came at **0.69** of the rate with 8 trainers (target 0.85).

On the default workload, in turn with the last release, bad95a02 gave 534, 631 and 673 MB/s against 390, 581 and 661. The host grew quieter throughout, so that shows no difference.

## Did strikes, or the tighter cut of a batch, cost anything?

No. One run had suggested each, so cc39c660 and 610c4d1d took turns, three times, with the two benchmarks side by side on 16 EPYC cores each. The host took processor time in the first two turns, and none in the third.

| | cc39c660 | 610c4d1d |
|---|---|---|
| `weather --only grey --faults always_paused_briefly --seconds 15` | 0.853, 0.692, 0.870 | 0.837, 0.911, 0.886 |
| `uneven --only calm`: `goodput_share` | 0.678, 0.701, 0.723 | 0.709, 0.718, 0.748 |
| `p99_wait_steps` | 14.4, 13.8, 12.9 | 13.6, 12.6, 13.4 |
| `time_bias` | 0.046, 0.054, 0.050 | 0.046, 0.051, 0.037 |

**Wrong guess.** We took the wait of 13 steps for an older regression, as 674994e had 2.87. But `--only` halves the window, and over the frozen 60 s the figure is 2.53, with a longest wait of 18.
So a few samples wait long, and they are over 1% only of a short run. Presumably they are the first step's, which is used at 0.43 where the others are at 0.25. That was not traced.

**Not explained.** `goodput_share` was 0.686 over 60 s at 81ecc42a, against 0.721 over 50 s at 674994e, which had all 32 cores. `bad_link_ratio` was 1.84, against 2.06 and 2.15 at af117537. Each is a single run.
In the bad link's 30 s, trainers computed for 0.55 of their time, waited 0.27 for updates and 0.12 for batches, and lost 0.04 to missed rounds. In the fleet's weather it was 0.82, 0.11, 0.01 and 0.01, with 0.04 of waiting for each other.

**Against the last release,** `step --only general_25m` took turns with d9f578cf, each beside its own `goodput` on the other 16 cores. The medians, 759 and 774 ms, are within each other's range.
Sharing the machine was a mistake here: at e3a46bd6, with all 32 cores, the ratio to plain loops was 1.12, and now 1.19 to 1.32, so neither figure can be compared with earlier ones.
The `goodput` runs of d9f578cf were cut off by a time limit before they printed, with their peer, so that comparison is still owed.

**Bug 822 is not gone.** Four busy cores had given a `largest_region_ratio` of 1.26 and 1.42. On nine cores, where the stalling trainers missed 0.59 of the rounds, seed 0 gave 2.14: a loss of 0.0023 against 0.0010 in the core.

## Before the figures of 81ecc42a

These stood in the manual until then.

### Goodput

| Conditions | Headrace, MB/s | Peer, MB/s | Ratio | Target | Benchmark, commit |
|---|---|---|---|---|---|
| Samples of 1 KB to 1.6 MB, and 4 of 16 trainers 1.5 times slower; 1 M parameters, 300 ms of compute; one run | | | 1.57 | 1.4 | `uneven`, 674994e |
| A node pauses for 2 s every 10 s; 8 trainers, 25 M parameters, 500 ms of compute | 46.6, 47.9, 47.5 | 44.6 each time | **1.06** | 1.2 | `goodput` on `layered.toml`, 78da1b0 |
| The same pauses; 16 trainers, 1 M parameters, 50 ms of compute | 649, 680, 679 | not run | | | `goodput`, 78da1b0 |
| The same with no pauses; one run of 30 s, on another occasion | 481 | | **0.83** | 1.0 | `goodput`, 674994e |
| 16 separate machines of 4 cores, with links of 800 Mbit/s; 25 M parameters, 3 s of compute | 16.8, 16.8, 16.8 | 16.8, 17.9 | **0.94** to 1.0 | 0.95 | `scaling` on `machines.toml`, bd7eaf9 |
| The same, with the pauses | 14.5, 14.6 | 15.7 | **0.93** | 1.1 | The same |

On the separate machines a run has about 15 versions, so one version more or less is 7%.

The second and third rows also have a target against Headrace's own earlier commit ca1c176, with which they alternated. They are **1.35** times as fast as it (target 1.45), and **1.02** (1.15).

### The time for a version

`step` at e3a46bd6, with 8 trainers and no faults. Each figure is Headrace's time over DDP's, so less is better. Each side ran once, but for Headrace in the second row, which is the median of three (1.01 to 1.07).
The optimizer is Adam with `fused=True`, which Headrace steps and hashes in one pass.

| Parameters, compute | Ratio | Target | Against DDP that also steps its optimizer during the backward pass |
|---|---|---|---|
| 1 M, 50 ms | **1.12** | 1.0 | 1.05 |
| 25 M, 500 ms | **1.04** | 1.0 | 1.13 |
| The same with `step_ahead=True` | **1.02** | 0.95 | 1.10 |
| 25 M in 300 tensors, whose gradient is known only at `step` | **1.08** | 1.0 | |
| 25 M, with real products in place of sleeps, and no core to spare | **1.35** | 1.1 | |
| 100 M, 2 s, with `step_ahead=True` (at 674994e) | **1.02** | 0.95 | 1.13 |
| 25 M, with four trainers to a stager (at 674994e) | 1.09 | 1.15 | |

The second row takes **1.12** times as long as plain loops that exchange nothing (target 1.05). The difference goes on [checking each replica](one-pass.md), and on [the end of the round](streamed-round.md#where-the-rest-goes).
Sending gradients as bfloat16 did not help on one machine: it took **1.03** of the time with float32 (at 674994e).

A run of up to four trainer nodes also pays for [a copy of the state](../docs/reference/training.md#the-copy-of-the-state) at each version, which is not hidden. With 25 M parameters and fused Adam, the copy takes **21 ms,**
and a lone trainer's second update **39 ms,** with two more digests of 12 ms each (`step --only general_25m --no-peer --trace --setup trainers=1 stagers=1` at 8283da78, the median of three).

In a run of `step` at 674994e, a training node held 5.4 more copies of the model than a plain loop does (target 6), and each further trainer on it **3.8** (2). `step_ahead=True` adds about three.

### Thin links

With `training.wire_dtype = "int8"`, gradients travel in 0.26 of float32's bytes. It needs the package's C extensions to be fast: NumPy packs 35 times more slowly.

At 25 M parameters and 1 Gbit/s, its goodput was **2.19** times DDP's (target 2.4), and **1.28** times that with DDP's 16-bit hook (1.45): one run of `weather --only thin`, at 3ba20bc3.

At equal versions, held-out loss was **1.000** of float32's for the example, **1.003** for a small FNO and **1.002** for a small transformer (`rounding`, the means of three seeds; the worst seed gave 1.006).

In float32, when one of eight links falls from 10 Gbit/s to a tenth of that, goodput over the next 30 s was 2.06 and 2.15 times DDP's: two runs of `weather --only bad_link`, at af117537.

### Pauses

The longest extra wait of any other trainer, when one process is frozen for 2 s. One run of `straggler` at 3537acd with 32 trainers, on a machine that also ran tests.

| What pauses | Headrace | Target | DDP | torchft, with 12 trainers |
|---|---|---|---|---|
| A trainer | 93 ms | 100 | | |
| A whole node | 174 ms | 300 | 2,030 | 383 |
| A keeper, or torchft's lighthouse | **1,697 ms** | 750 | | 2,030 |
| Share of goodput kept, with a node paused every 5 s | **0.84** | 0.9 | 0.59 | 0.92 |

The peers' figures are from one run on an idle Xeon, so compare only their size. With 8 trainers on 8 idle cores, a paused keeper cost 706 ms.
A later run at 5e9dccb, on 20 cores and with less beside it, gave 157 ms for a node and 452 for a keeper, and lost no goodput to the nodes' pauses.
With 25 M parameters, in `step`, a pause cost 366 ms (target 400).

### Records

`ledger` writes the records of 4,096 simulation nodes and 512 trainers, for one minute or for ten. These are single runs on a machine that was busy with other work. Readers had 8 cores.

| | One minute | Ten minutes | Target |
|---|---|---|---|
| An audit's speed, over the run's own | 4.5, 4.4 | 5.1 | 4 |
| An audit's memory, GB | 1.37, 1.26 | 1.41 | 8 |
| Asking for one sample's fate, s | 1.23 | 1.16 | 2 |
| The same, with the index of a whole day's ledger | 1.33 | 1.38 | 2 |
| Read by a keeper as it restarts, MB | 17 | 18 | 100 |
| Disk, GB an hour | 9.2 | 9.9 | |
| The same with `shrink_after_s` | 0.55 | 0.53 | 5 |

Three keepers on 8 cores could write and compact 2.18 times that rate of records (target 2). When other work kept those cores busy it was **1.07** and **0.68**, so give the keepers idle cores.
With `shrink_after_s` it would be under 2 as well. [More on those runs](performance-history.md#the-ledger).

### At full size

| Parameters | Goodput a trainer, MB/s | Over that with 8 nodes (target 0.85) | Longest gap between versions, s | Most sockets (target 128) |
|---|---|---|---|---|
| 1 M; three runs | 4.18, 4.18, 4.36 | **0.67** | 1.6, 1.8, 1.2 | 120 |
| 1 M; the first run on these machines, traced | 3.61 | **0.57** | 1.7 | 120 |
| 1 M; the leader killed, one machine paused and another destroyed | 3.90 | **0.62** | 1.6 | **135** |
| 10 M | 0.79 | **0.26** | 10.7 | **166** |
| 10 M; 508 nodes, after the fix below | 1.03 | **0.33** | 5.0 | **142** |

At 1 M that is 2.1 to 2.2 GB/s in all, or a sixth of what was offered. Every round waits for the slowest machine's link, and that is what limits it. The runs with 8 nodes vary too, so 0.67 could be put anywhere from 0.58 to 0.83.

The five promises held in each of these runs. In the first three, no rank was blocked for over 274 ms, or 1,596 ms with its waits for a core, as 128 processes shared 3 cores.
A further run at 10 M stopped training for **38 s**, because the leader kept suspecting healthy nodes. The fix for that has had only the one run. At 10 M the bias by rank was **0.13**. Among 64 nodes it was **0.075**, all of it from the first four steps, before the keep rate fell.
Since then, a missing member costs a stager at most four more links for gradients, and not 31. [The journal](full-size.md) has the rest.

### The mix

| Conditions | Figure | Target | Benchmark, commit |
|---|---|---|---|
| The uneven work of the first table; one run | Bias by size 0.005, and by time 0.035 | 0.05 | `uneven`, 674994e |
| Snapshots of 10 to 96 MB in batches of one, and of two; one run each, on 4 busy cores | Bias by size 0.006 and 0.024; discarded 0.009 and 0.045 | 0.05 | [`uneven`](huge-samples.md), near 6b995196 |
| | Share of the trainers' capacity: **0.66** and **0.65** | 0.85 | |
| Compute times with a spread of 0.3, and a loop that accumulates; one run, on 4 busy cores | Share of capacity: **0.72** | 0.85 | [`uneven`](accumulating.md), near 4d5513aa |
| A simulation that offers a fifth of what the trainers could take; one run | Trainers compute for **0.70** of the time | 0.8 | The same |

| Conditions | Figure | Target | Benchmark, commit |
|---|---|---|---|
| Turbulence, with stalling trainers; the median of three seeds, on a Xeon | Held-out loss in the worst region: 1.04 of that of shuffled offline training | 1.15 | `learning`, 432a5b3 † |
| The same with a simulation that offers a fifth of what the trainers could take; one run on a busy machine | 1.14 of it; it was 1.31 while the last updates came from small batches | 1.15 | [`learning`](slow-simulations.md) |
| Turbulence in five jobs on 1 to 4 nodes; the median of three seeds | Held-out loss in the worst third of the run: 1.00 of one job's, and 1.98 if nothing is saved | 1.1 | [`learning`](carry-over.md), bd35300d |
| | Error of the reported held-out loss: 0.05 for the mean of the last ten evaluations, and **0.17** for the last alone | 0.1 | |
| The same in one job, with each of 3 stagers killed twice | 1.00 of the undisturbed job's | 1.1 | |
| 400 small trainings, with changes of regime and wrong rates | The verdict "diverging" within 50 versions: 50 of 50 with a squared error, and **35 of 49** with other losses. No false alarm in 189. | All | [`diverging --first 5000`](diverging.md) |
| Turbulence that diverges halfway, and is retrained from its best checkpoint; the worst of 3 seeds, on 4 cores of a busy machine | 1.00 times a sound run's loss in the worst third. The verdict came after 16 versions, and the retrain left 0.75 s with no version. | 1.15; 50; 5 s | [`recover --seeds 2 3 4`](retraining.md#what-it-gains) |

† marks a figure from before gradients were summed during the backward pass, which has not been measured again.
A later run of `learning` on a busy machine gave 1.149, and [single regions differ by more](learning.md#wrong-guesses).

A feeder cut and sent about 0.5 GB of tiles a second.

## The streamed round

On a 32-core EPYC that ran nothing else, unless said. The raw lines are in [streamed-round.json](../benchmarks/results/streamed-round.json). Bold figures miss their targets.

**Goodput,** in three alternating runs of 40 s, at 78da1b0 against the second baseline, ca1c176. Both workloads pause a node every 10 s, and use the general path.

| MB/s | Headrace | Baseline | Ratio (target) | SST into DDP | `peer_ratio` (target) |
|---|---|---|---|---|---|
| `layered.toml`, 25 M parameters | 46.6, 47.9, 47.5 | 35.2, 35.3, 36.0 | **1.35** (1.45) | 44.6 each time | **1.06** (1.2) |
| `default.toml`, 1 M | 649, 680, 679 | 594, 680, 663 | **1.02** (1.15) | | with no pauses, **0.83** (1.0), in one run of 30 s at 674994e |

**A version's time,** from one run of `step` at 674994e. Ratios are to DDP over Gloo with one ordinary optimizer step.

| Figure | Target | Before | Now | Against DDP with a step for each bucket |
|---|---|---|---|---|
| `ddp_ratio_1m` | ≤ 0.97 | 1.2 | **1.22** | 1.15 |
| `ddp_ratio_25m`, stepping ahead | ≤ 0.97 | 1.55 | **1.08** | 1.15 |
| `ddp_ratio_100m`, stepping ahead | ≤ 0.97 | 1.6 | **1.02** | 1.13 |
| `general_ratio_25m` | ≤ 1.08 | 1.55 | **1.10** | |
| `real_ratio_25m` | ≤ 1.15 | 1.5 | **1.38** | |
| `shared_node_ratio_25m` | ≤ 1.15 | | 1.09 | |
| `bfloat16_ratio_25m` | ≤ 1 | | **1.03** | |
| `pause_ms_25m` | ≤ 400 | | 366 | |
| `missed_round_ratio` | ≤ 1.6 | | 1.29 | |
| `model_copies` | ≤ 6 | 24 | 5.4 | |
| `copies_a_further_trainer` | ≤ 2 | 7 | **3.8** | |
| `longest_miss_streak` | ≤ 2 | 77 | 1 | |

Stepping ahead holds about three more copies than the general path, for which `model_copies` is measured. [Where the rest of the time goes](streamed-round.md#where-the-rest-goes).

**On 16 separate machines** of 4 cores, capped at 800 Mbit/s, with 25 M parameters and 3 s of compute. A window of 60 s holds about 15 versions, so one version is 7%.

| MB/s | Headrace, at bd7eaf9 | SST into DDP, at its best settings | Ratio (target) | Before |
|---|---|---|---|---|
| Calm | 16.8, 16.8, 16.8 | 16.8, 17.9 | 0.94 to 1.0 (0.95) | 0.73 |
| A pause of 2 s every 10 s | 14.5, 14.6 | 15.7 | **0.93** (1.1) | 0.78 |

These ran on the same machines within an hour, but not strictly in turn. With larger buckets the peer gave 15.7 and 16.8 when calm, and 13.4 three times with pauses.
Our runs just before bd7eaf9 gave 11.9 to 15.1 when calm, because of [rate caps](slow-networks.md#the-caps-slowed-a-fast-network).

**Stragglers,** in one run at 3537acd on a machine that also ran tests: a paused trainer cost the others 93 ms, a node 174 and the keeper **1,697** (750 allowed), and **0.84** of goodput was kept (0.9).
With 8 trainers on 8 quiet cores, a paused keeper cost 706 ms.

**Topology,** in one run at bd7eaf9 with 4,096 feeders and 512 trainers on one machine: at most 110 sockets (128), and **0.69** of the rate of versions with 8 trainers (0.8).

**Uneven work** met nine targets of ten: see [the figures before and after](uneven.md). With a slow simulation, trainers are busy for **0.70** of the time (0.8).
Two runs of `overload` on 8 cores gave a `trainer_bias` of 0.018 and **0.068** (0.05), and met its other three targets. One of `handoff` there gave a `copy_ratio` of 1.12.

## The ledger

`python -m benchmarks ledger`, at the target's size, on a 32-core EPYC that was **shared with other work** (load 20 to 80). These are single runs.
[ledger.json](../benchmarks/results/ledger.json) has each with its commit and conditions. Readers had 8 cores, and started cold, with 71 MB of segments not yet compacted.

| | Target | One minute | Ten minutes | |
|---|---|---|---|---|
| `audit_speed` | ≥ 4 | 4.5, 4.4 | 5.1 | met |
| `audit_peak_gb` | ≤ 8, and within 1.5 times | 1.37, 1.26 | 1.41 | met |
| `fate_s`, the worst of three steps | ≤ 2 | 1.23 | 1.16 | met |
| with a day's manifest, of over 31,000 parts | ≤ 2 | 1.33 | 1.38 | met |
| `restart_read_mb` | ≤ 100 | 17 | 18 | met |
| `shrunk_gb_h` | ≤ 5 | 0.55 | 0.53 | met |
| GB an hour with all detail | | 9.2 | 9.9 | |

`fate_s` is of the command `headrace ledger fate`, which decodes only one rank's claims. Decoding all of them, as `Ledger.open` does, it took 1.6 to 2.1 s.
The day is the same ledger with its manifest lengthened, since nothing else that a fate reads grows with the run.

**`headroom`** (target ≥ 2) counts compaction. Three keepers, their etcd members and the compactor shared 8 cores, and the writers had the other 24.

| Run | `headroom` | Compacting | Keeper | Compactor's cores | Compaction behind at the end |
|---|---|---|---|---|---|
| The target's rate, the compactor at the keepers' priority | 2.25 | 2.25 | 2.45 | 0.84 | 1.8 s |
| Twice that rate for 40 s, likewise; here 1 is enough | 1.15 | 1.15 | 1.47 | 1.68 | 2.1 s |
| The target's rate, with all 8 cores busy with other work at the compactor's priority | **1.07**, **0.68** | 1.07, 0.68 | 2.44, 2.56 | 0.73, 0.59 | 10 s, 15 s |

So the margin is thin, and it needs idle cores: the compactor runs at low priority, and works in bursts on several threads. It peaked at 0.6 GB, and 0.7 GB when behind.
These runs did not shrink old parts. Shrinking is done in the course of a compaction, at 3 to 7 times real time, so with `shrink_after_s` the headroom would be under 2.

## Before the streamed round

![Each dot is a run, each bar a median, each dashed line a target](performance-history.png)

A dot is a run, a bar the median, and a dashed line the target.

## The machines

- **Xeon:** a virtual machine with 32 Intel Xeon vCPUs and 125 GB, mostly calm but not reserved; each record has the load. Its host
  has other tenants: when it was crowded, goodput fell by a fifth, and the peer's nearly as much.
- **Second Xeon:** another of that size, which ran nothing else. Without pauses its goodput was a tenth above the first's, and so was the peer's.
  So compare rows only within one machine.
- **EPYC:** a virtual machine with 32 AMD EPYC vCPUs that ran nothing else, though its host had other tenants. It was fresh for
  the first run of the baseline, which so touched cold memory. That run is kept.
- **Small EPYC:** 8 such vCPUs, with a machine for each run.
- **Separate:** AMD EPYC virtual machines with 2 cores a trainer, about 1 ms apart.

## The figures

**A row with fewer than three runs is only an indication.** No run at 432a5b3 or c02ffbe failed its benchmark's checks of the promises.

| Benchmark | Figure | Target | Median | Range | Runs | Commit, machine | |
|---|---|---|---|---|---|---|---|
| `goodput` | `goodput_mb_s` |  | 694 | 648 to 790 | 3 | 432a5b3, second Xeon |  |
|  | Alternating with the baseline, MB/s |  | 794 | 793 to 800 | 3 | 432a5b3, second Xeon |  |
|  | The baseline's MB/s |  | 714 | 671 to 716 | 3 | 952add5, second Xeon |  |
|  | SST into DDP, MB/s |  | 619 | 579 to 719 | 3 | 432a5b3, second Xeon |  |
|  | `peer_ratio` | ≥ 1.25 | 1.12 | 1.1 to 1.12 | 3 | 432a5b3, second Xeon | **MISSED** |
|  | `goodput_share` | ≥ 0.7 | 0.517 | 0.483 to 0.588 | 3 | 432a5b3, second Xeon | **MISSED** |
|  | Watched, over the median unwatched | ≥ 0.98 | 0.973 | 0.935 to 1.15 | 3 | 432a5b3, second Xeon | **MISSED** |
|  | `peer_ratio`, no pauses |  | 0.893 |  | 1 | 432a5b3, second Xeon |  |
|  | `goodput_share`, no pauses |  | 0.598 |  | 1 | 432a5b3, second Xeon |  |
| `topology` | `max_sockets` | ≤ 128 | 115 |  | 1 | 432a5b3, second Xeon | met |
|  | `version_rate_ratio` | ≥ 0.8 | 0.801 |  | 1 | 432a5b3, second Xeon | met |
|  | `participation` | ≥ 0.9 | 1 |  | 1 | 432a5b3, second Xeon | met |
| `straggler` | `trainer_ms` | ≤ 100 | 92 |  | 1 | 432a5b3, second Xeon | met |
|  | `node_ms` | ≤ 300 | 172 |  | 1 | 432a5b3, second Xeon | met |
|  | `keeper_ms` | ≤ 750 | 621 |  | 1 | 432a5b3, second Xeon | met |
|  | `goodput_kept` | ≥ 0.9 | 0.915 |  | 1 | 432a5b3, second Xeon | met |
|  | `ddp_node_ms` |  | 2,030 |  | 1 | 432a5b3, second Xeon |  |
|  | `ddp_goodput_kept` |  | 0.588 |  | 1 | 432a5b3, second Xeon |  |
|  | `torchft_node_ms` |  | 383 |  | 1 | 432a5b3, second Xeon |  |
|  | `torchft_keeper_ms` |  | 2,030 |  | 1 | 432a5b3, second Xeon |  |
|  | `torchft_goodput_kept` |  | 0.918 |  | 1 | 432a5b3, second Xeon |  |
| `allreduce` | `gloo_ratio_1mb` | ≤ 0.6 | 0.925 |  | 1 | 432a5b3, second Xeon | **MISSED** |
|  | `gloo_ratio_16mb` |  | 1.35 |  | 1 | 432a5b3, second Xeon |  |
|  | `gloo_ratio_64mb` | ≤ 1.5 | 1.66 |  | 1 | 432a5b3, second Xeon | **MISSED** |
|  | `gloo_ratio_64mb_bf16` |  | 1.16 |  | 1 | 432a5b3, second Xeon |  |
|  | `gloo_ratio_400mb`, 8 trainers |  | 2.13 |  | 1 | 432a5b3, second Xeon |  |
|  | `node_bytes_ratio` | ≤ 3 | 1.94 |  | 1 | 432a5b3, second Xeon | met |
| `stream` | `sst_ratio` | ≥ 1.25 | 1.58 | 1.49 to 1.67 | 2 | 432a5b3, second Xeon | met |
|  | `cpu_ratio` | ≤ 3 | 3.35 | 3.17 to 3.54 | 2 | 432a5b3, second Xeon | **MISSED** |
|  | MB/s a trainer (586 needed) |  | 1,444 | 1,332 to 1,555 | 2 | 432a5b3, second Xeon |  |
|  | `sst_ratio`, 1 KB |  | 1.67 | 1.35 to 1.99 | 2 | 432a5b3, second Xeon |  |
|  | `sst_ratio`, 4 MB |  | 1.37 | 1.37 to 1.37 | 2 | 432a5b3, second Xeon |  |
|  | `sst_ratio`, ragged |  | 1.41 | 1.41 to 1.41 | 2 | 432a5b3, second Xeon |  |
| `handoff` | `copy_ratio` | ≤ 1.5 | 1.58 | 1.52 to 1.68 | 5 | 432a5b3, second Xeon | **MISSED** |
|  | `max_block_ms` | < 500 | 400 | 400 to 403 | 5 | 432a5b3, second Xeon | met |
| `overload` | `memory_growth` | ≤ 0.05 | 0.0094 | 0.0063 to 0.0184 | 3 | c02ffbe, small EPYC | met |
|  | `trainer_bias` | ≤ 0.05 | 0.0551 | 0.0369 to 0.0855 | 3 | c02ffbe, small EPYC | **MISSED** |
|  | `selection_bias` | ≤ 0.05 | 0.0366 | 0.0366 to 0.0396 | 3 | c02ffbe, small EPYC | met |
|  | `shed_at_source` | ≥ 0.9 | 0.993 | 0.989 to 0.994 | 3 | c02ffbe, small EPYC | met |
|  | `memory_growth` | ≤ 0.05 | 0.0094 |  | 1 | 432a5b3, second Xeon | met |
|  | `trainer_bias` | ≤ 0.05 | 0.0189 |  | 1 | 432a5b3, second Xeon | met |
|  | `selection_bias` | ≤ 0.05 | 0.0128 |  | 1 | 432a5b3, second Xeon | met |
|  | `shed_at_source` | ≥ 0.9 | 0.998 |  | 1 | 432a5b3, second Xeon | met |
| `ledger` | `headroom` | ≥ 2 | 3.7 | 2.28 to 4 | 3 | 432a5b3, second Xeon | before there was compaction: see [the ledger](#the-ledger) |
|  | GB on disk an hour |  | 51 | 51 to 51 | 3 | 432a5b3, second Xeon |  |
| `learning` | `worst_region_loss_ratio` | ≤ 1.15 | 1.04 |  | 1 | 432a5b3, second Xeon | met |
|  | `control_loss_ratio` | ≥ 1.3 | 15.4 |  | 1 | 432a5b3, second Xeon | met |
| `cutting` | `copy_ratio`, the worst case |  | 2.66 | 2.56 to 2.82 | 5 | 432a5b3, second Xeon |  |
|  | `cut_gb_s`, the slowest case |  | 0.88 | 0.86 to 0.89 | 5 | 432a5b3, second Xeon |  |
| `scaling` | Goodput a trainer at 128, over the median at 8 | ≥ 0.8 | 0.91 | 0.896 to 0.923 | 3 | 3501414, separate | met |

432a5b3 has the last change to `src/`. `scaling`, and `overload` on 8 cores, were not run again. The second Xeon's speed drifted meanwhile: the same code gave a goodput of 790, 694 and 648 within 80 minutes,
and the peer 719, 619 and 579. The watched runs, each made just after one of those, gave 1.01, 0.97 and 1.00 of it.

`handoff` and the stream's CPU met their targets on the first Xeon at c02ffbe (1.33 and 2.38), and miss them here. So does c02ffbe on this machine: in turns it gave 1.53, 2.04 and 1.72, against
1.52, 1.53 and 1.58 now, and its one run of the stream took 3.03. `cutting` in turns gave 2.69 then and 2.66 now, and 1.26 on the first Xeon.

Goodput alternated with the baseline commit, and is **11% above it** by the medians; the three pairs gave 18%, 12% and 11%. At c02ffbe it was 14%. Four earlier series, each on
another EPYC, gave 8% (478dde9), 10% (af3d255), 16% (f10d250) and 12% (8e030c3). In the plot those runs are the two bars marked "in turn".

**The figure depends on the host's other tenants.** The same machine gave 740 MB/s at 5fa1fac, and 594 at 3501414 while it was crowded.
Run in turns, those two commits were within 2% of each other.

**Ratios to the peers depend on the machine.** The peers' all-reduce is two to three times as fast on a calm Xeon as on the EPYC, and ours gains less.
So two targets that are missed above were met on the EPYC. Those runs are of older code, and did not alternate with these.

| Medians of three | Target | Xeon, c02ffbe | EPYC, f10d250 |
|---|---|---|---|
| Goodput, and SST into DDP's, MB/s | | 737; 635 | 688; 513 |
| `peer_ratio` | ≥ 1.25 | **1.16** | 1.33 |
| A round of 1 MB, and Gloo's, ms | | 15; 17 | 24; 44 |
| `gloo_ratio_1mb` | ≤ 0.6 | **0.91** | 0.52 |
| `gloo_ratio_64mb` | ≤ 1.5 | **1.93** | **1.58** |

## The peers

Each ran in the same invocation as Headrace, at c02ffbe. The single pauses and the round of 400 MB are from the second Xeon, and the rest from the first.

| | Headrace | Peer |
|---|---|---|
| Goodput with pauses, MB/s | 737 (683 to 741) | SST into DDP: 635 (627 to 637) |
| In those runs, the longest block of a rank, ms | 42 to 54; raw, up to 60 | 1,166 to 1,627 |
| and the most sockets in a process | 34 | 132 |
| The others' worst delay when a node pauses for 2 s, ms | 158 (141 to 247) | DDP: 2,019; torchft, with 12 trainers to our 32: 376 |
| when the keeper does | 534 | torchft's lighthouse: 2,036 |
| Goodput kept, with a node paused every 5 s | 0.93 | DDP: 0.59; torchft: 0.91 |
| A round of 1 MB, 32 trainers, in three runs, ms | 14.5, 14.6, 16.6 | Gloo: 15.9, 20.7, 17.0 |
| of 16 MB | 82, 84, 91 | Gloo: 57, 59, 67 |
| of 64 MB | 315, 317, 378; in bfloat16, 208, 219, 250 | Gloo, in float32: 163, 172, 196 |
| of 400 MB, 8 trainers | 911, 881, 889 | Gloo: 376, 401, 413 |

So Gloo is faster from 16 MB up, on one machine. All of the lead in goodput comes from the pauses: the peer's median step takes 27 to 30 ms,
and ours 36 to 43. **Without pauses the peer is ahead**, as the table shows.

## The misses

The figures in this part are from c02ffbe, with three runs each, unless it names another commit. The table above has the latest.

**Goodput is 0.55 of the ideal, not 0.7, and 1.16 of the peer's, not 1.25.** A round is 50 ms
of compute and about 38 of exchange and optimizer, in which sixteen nodes cross one machine's memory at once. The slowest trainer's own work
alone takes about all that 0.7 allows. Holding samples back during the exchange gained 7%. Overlapping it with
compute reached 0.63 and trained a worse model, so it was dropped. [The profile and the attempts](goodput.md).

**512 trainers make versions at 0.72 of the rate of 8, not 0.8.** They share 32 cores, and all want them at the same two
moments of a round. The profile is flat; fewer statuses and fewer heartbeats saved CPU but little time.
One run at 432a5b3, on the second Xeon, just met it. [The profile and six changes](topology.md).

**A round takes 0.91 of Gloo's time at 1 MB, not 0.6, and 1.93 at 64 MB, not 1.5.** Ours includes a decision in etcd, and copies to and from the stager.
On an EPYC, 64 MB took 1.57 at b2463b2. An older commit, 9213dbd, once gave 1.31 (1.22 to 1.54), but 1.65 (1.53 to 1.69) when the two
alternated on one machine, so the code did not get slower. Smaller slices and
lending pages to the kernel gave no gain that repeated. [The profile and the runs](allreduce-speed.md).

**On 8 cores, `overload` missed its target for the trainers' bias twice in three:** 0.086, 0.055 and 0.037, against 0.05. Both misses were in the warm-up, when the keep
rate is still 1 and 96 ranks queue for the cores; afterwards it was at most 0.035. Six steps of those runs took over 500 ms raw, up to 652, but none over 207 less its waits
for a core. At 3501414 the bias was 0.08 to 0.18. On 32 cores all three runs met it. [What was mended](first-seconds.md).

**Overload's biases also depend on a steady machine.** Three runs at 3a1136e, under a load that swung from 35 to 150, reached 0.105 and 0.118.
The keep rate follows what training takes, so steps that arrive while trainers are slow
are under-represented. [Each run, and the designs](overload.md).

**Some figures are met narrowly, or not everywhere.**

- With the keeper paused in place of a node, 0.86 to 0.88 of goodput was kept. The target of 0.9 is judged on a node's pauses.
- A paused keeper once cost 749.7 ms, of the 750 allowed, on the EPYC at f10d250.
- On the crowded host, at 3501414, one run of the stream took 3.3 hops of CPU, where 3 are allowed. And one of `handoff` dropped 902 samples of a healthy step of
  1.46 GB at the deadline, since a plain copy of it took up to 306 ms there.
- Each run of `learning` is the median of three seeds. One seed of the nine gave 1.18, over the limit.
- With 1 KB or ragged samples the stream takes about three plain hops of CPU or more. With 1 KB it leads SST by only 1.13, and the handoff took 1.9 of a copy's time in an
  [earlier run](handoff.md). The targets are for 64 KB.
- The stream's only run on the EPYC, at the earlier d257761, missed both targets: 0.89 of SST's speed, and 3.48 plain hops
  ([stream-speed](stream-speed.md)).

## Measured elsewhere

| | |
|---|---|
| [The bridge](bridge.md#blocking) | In one `bridge` run at c02ffbe, a writer's step of 64 MB took 34 to 40 ms. Pausing the bridge for 2 s in mid-transfer **blocked it for 1.6 s**, under each of SST's three settings. |
| [Cutting](cutting.md) | A real feeder cuts and sends about 0.5 GB/s, less than the loop in the table, and matches 5 million particles a second. |
| [The C library](native-clients.md) | Its handoff, beside a plain copy. |
| [bfloat16](bf16.md) | `precision`, by loss at equal wall time. In one run at c02ffbe its loss was 0.976 of float32's, and in one at 432a5b3 0.986. |
| [GPUs](gpu.md) | **No figures**: that code has not run on one. |

## On separate machines

1 M parameters, 500 ms of compute, 8 feeders a trainer and 3x overload. Medians and ranges of three runs, at 3501414 unless
a row names another commit. Goodput a trainer at 128 is 0.91 of that at 8, and the promises held in every run.

| Trainer machines | 8 | 32 | 128 |
|---|---|---|---|
| Goodput a trainer, MB/s | 7.13 (5.97 to 7.34) | 6.84 (6.48 to 6.86) | 6.48 (6.39 to 6.58) |
| Round, ms | 73 (58 to 141) | 83 (81 to 104) | 101 (99 to 105) |
| Gloo's all-reduce, ms | 96 (91 to 586) | 261 (249 to 388) | 1,259 (1,214 to 1,270) |
| Goodput at c02ffbe, on other machines, MB/s | 7.22 (6.94 to 7.23) | 6.77 (6.77 to 6.86) | not run |
| Goodput at 9a13d2f, on other machines, MB/s | 7.55 (7.45 to 7.65) | 7.14 (7.05 to 7.25) | 6.73 (6.58 to 6.74) |
| *Predicted* goodput, at 8f0c648, MB/s | 7.49 | 7.32 | 7.08 |
| *Predicted* round, at 8f0c648, ms | 61 | 73 | 92 |

Goodput is 4 to 6% lower than at 9a13d2f. Gloo took 1.5 to 2.5 times as long as it did then, so we suspect the machines, but
the two commits were not run side by side. These are virtual machines, whose traffic goes through tunnels and whose speeds
vary. With one of 128 machines paused and another destroyed, a run at 9a13d2f gave 6.61 MB/s a trainer and one at 01e7b5e
gave 6.71, and the promises held; that was not repeated.
[journal/scaling.md](scaling.md) has the rest, with predicted and measured sockets, memory and drop rates.

### Larger models

Against SST into DDP at 283ceb9, on 16 separate machines of 4 cores: 24 layers whose sleeps stand in for an accelerator, fused Adam, 3x overload
and no checkpoints. Medians of three runs, taken in turn. The compute times are near the exchange's, where overlap matters most.
These come from a one-off study, and are not among the records in `benchmarks/results`.

| Links | Parameters | Compute, s | A version, ms: Headrace / peer | Goodput over the peer's | With a 2 s pause every 10 s |
|---|---|---|---|---|---|
| 800 Mbit/s | 25 M | 3 | 5,240 / 3,856 | **0.73** | **0.78** |
| 800 Mbit/s | 100 M | 6 | 14,418 / 10,712 | **0.74** | **0.63** |
| Uncapped | 1 M | 0.5 | 579 / 651 | 1.13 | 1.39 |
| Uncapped | 25 M | 1.5 | 2,301 / 2,712 | 1.17 | 1.37 |
| Uncapped | 100 M | 4 | 7,137 / 7,427 | 1.04 | 1.08 |

Go by the capped rows for large models. Uncapped, those machines limit each pair of nodes, which holds back Gloo's single ring: against DDP over four rings,
the last two ratios without pauses were 0.89 and 0.77. The gap comes from overlap alone, since DDP with one bucket took 5,279 ms at 25 M.

## Predictions: not measured

From `headrace plan`, for batches of 512, the default settings, nodes of 256 GB, and links of 25 Gbit/s and 0.1 ms. The model has no tail of
slow rounds, so expect it to flatter large runs, and it knows of no accelerator. [Its errors](planning.md).

| Predicted | 4,096 x 512 | | 16,384 x 2,048 | |
|---|---|---|---|---|
| Parameters; compute | 1 M; 50 ms | 100 M; 500 ms | 1 M; 50 ms | 100 M; 500 ms |
| Sockets: stager, keeper, feeder | 119, 98, 47 | the same | 215, 162, 47 | the same |
| Memory, GB: trainer node with full buffers, simulation node | 103, 1.8 | 96, 0.6 | 103, 1.5 | 96, 0.6 |
| A version beyond its compute, ms | 20 | 570 | 37 | 1,190 |
| Goodput, GB/s | 123 | 8.0 | 395 | 20 |
| Dropped | 59% | 97.3% | 67% | 98.3% |
