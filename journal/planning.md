# How `headrace plan` predicts the streamed round

**The problem.** The planner added the whole exchange to the compute, and allowed 16 copies of the model. Since gradients are summed during the backward
pass, both are wrong. [scaling.md](scaling.md) has the old model's errors on separate machines.

**The model.** Work that is done layer by layer (writing, the exchange, stepping ahead) costs its last layer, or whatever the backward pass was too short
to hide. Then come four stages for the last slice, or the trainer's checks if those take longer; the swap; and the optimizer with its digest.
The layers are taken to be equal, the backward pass two thirds of the compute, and the optimizer fused Adam on the CPU.

**A wrong guess.** By bytes over bandwidth, the last layer's 4 MB would be summed in 5 ms. `headrace trace` showed 23 to 39 ms, because each of the four
stages waits for the one before and for a thread. So a stage has a cost of its own.

## Against `python -m benchmarks step`

Eight trainers on one machine, which was shared with other work. The constants were fitted to traces of the first three rows, so those show only that the model can describe them.

| Case | A version, ms: predicted | Measured | Error | Error of the part beyond the compute |
|---|---|---|---|---|
| `general_1m`, fitted | 69.6 | 68.6 | +1% | +5% |
| `general_25m`, fitted | 607 | 616 | -1% | -8% |
| `ahead_25m`, fitted | 564 | 568 | -1% | -5% |
| `general_1m`, with 23 cores taken by other work | 69.6 | 142 | -51% | -79% |
| `general_25m`, with 18 | 607 | 810 | -25% | -65% |
| `general_100m`, with 14 | 2,355 | 3,445 | -32% | -75% |
| `general_1m`, under a load average of 165 | 69.6 | 253 | -72% | -90% |
| `general_25m`, likewise | 607 | 1,863 | -67% | -92% |

The model takes every process to have the cores that it wants, and the last five rows show what happens otherwise.
None of those was used in the fit.
It has not been checked on an idle machine at 100 M, nor on separate machines.

Memory, against `memory_25m`: eight nodes, two versions after a commit, one of them newly joined. Nothing was fitted to it.

| | Predicted | The median node | The least, and the most |
|---|---|---|---|
| Copies beside the plain loop's and the log | 3, and up to 15 around a checkpoint | 3.4 | 1.8, 9.5 |
| The node, MB | 1,191 | 1,330 (error -10%) | 1,170, 1,948 (error -39%) |

A further trainer added 4.6 copies, where 8 are set aside. Memory with `step_ahead=True` has not been measured.

## Against 4,096 x 512 on separate machines

[These runs](full-size.md) had four nodes on a machine. The model was given a quarter of the median machine's measured rate (90 MB/s), a round trip of 2 ms, and one layer.

As it stood, it was 9% short at 512 nodes and 41% short with 10 M parameters, since it gave every node the same link. Now the stage along the rows runs at the slowest link's rate
(`--slowest-link-gbit-s`). For each size we took that from the measured rates, as the least to be expected among so many machines: 41 MB/s at 512. No constant was fitted to the times.

| Nodes, parameters | A version, ms: before | Now | Measured median | Error | Goodput a trainer, MB/s: now | Measured | Error |
|---|---|---|---|---|---|---|---|
| 8, 0.1 M | 541 | 542 | 536 | +1% | 7.75 | 7.70 | +1% |
| 8, 1 M | 632 | 637 | 648 | -2% | 6.59 | 6.28 | +5% |
| 8, 10 M | 1,374 | 1,431 | 1,188 | +20% | 2.94 | 3.10 | -5% |
| 32, 1 M | 651 | 677 | 695 | -3% | 6.19 | 5.58 | +11% |
| 508, 0.1 M | 682 | 734 | 729 | +1% | 5.72 | 5.43 | +5% |
| **512, 1 M** | 825 | 921 | 903 | **+2%** | 4.55 | 4.18 | **+9%** |
| 508, 10 M | 1,765 | 2,759 | 3,003 | -8% | 1.52 | 1.03 | +48% |
| 128, 1 M, on other machines | 699 | 781 | 690 | +13% | 5.37 | 5.81 | -8% |
| 32, 10 M, on other machines | 1,485 | 1,746 | 1,534 | +14% | 2.40 | 2.44 | -2% |

The change was chosen after seeing these rows. It made the last two worse; their machines' rates were not measured. Goodput is mostly too high because the model has no opening flood,
which took half of the window at 508 nodes and 10 M parameters.

| At 512 nodes and 1 M parameters | Predicted | Measured |
|---|---|---|
| Sockets: stager, keeper, feeder | 119, 98, 40 | 119-120, 104-112, 46 |
| Memory of a trainer node; of a feeder with its rank, MB | 878; 97 | 812; 97 |
| Memory of the leader's node, MB | 482, fitted; 94 before | 479 |

The keeper's memory was refitted. It no longer holds whole checkpoints, and the leader has a compactor, which a small run does not start within such a window.

## Teams, GPUs and checkpoints

Each kind of process has rates of its own, for its shard. A run of up to four nodes also copies its state, and a trainer that is alone steps twice. No rate was fitted to these runs of [the teams' benchmark](teams.md),
one each, on four busy cores. The measured passes were given as the compute, and they are most of a version, so the part beyond them is the real test. The model fails that where processes outnumber cores.

| Case | A version, s: predicted | Measured | Error | Error of the part beyond the passes |
|---|---|---|---|---|
| 30 M, two lone trainers | 0.65 | 0.71 | -9% | -30% |
| The same, with passes of 4 s | 4.15 | 4.30 | -3% | -50% |
| 30 M, two teams of eight | 3.10 | 3.70 | -16% | -91% |
| 0.9 B, one team of four | 34.1 | 41.8 | -18% | -63% |
| 1 B, two teams of four, on 32 quiet cores. The digest's rate is from this run. | 18.3 | 18.7 | -2% | -17% |
| 101 M on [one H200](gpu.md#what-has-been-run), with that day's code | 0.283 | 0.281 | +1% | +5% |

| A trainer node, GB | Predicted | Measured | At its peak: predicted | Measured |
|---|---|---|---|---|
| 100 M, two teams of two, freed memory given back at once | 4.3 | 4.2 | 5.5 | 5.6 |
| 0.9 B, one team of four, tcmalloc | 35.2 | 44.2 | 46.0 | Over 49.7 |
| 1 B, two teams of four, tcmalloc, with streamed snapshots | 39.2 | 39.2 to 40 | 39.2 | 44.7 |

The rates for GPUs are from bandwidths. Those for a team on GPUs and for several trainers on a node have been held against no run.
At 1 B a checkpoint was to take 29 s and hold versions up for 1% of the time. It took about 42 s, and [17%](teams.md#two-teams-at-a-billion-parameters).
The model had keepers at 1 GB/s, had them wait for a team's step, and hid a save behind the passes, which on CPUs it is not. We mended those after seeing [the first column below](teams.md#a-second-try-at-memory-the-join-and-commits),
which gave the keeper's rate. The save's rate is from a trace of teams of two.

| Predicted; measured | 125 M, three runs | 1 B, one run of older code |
|---|---|---|
| A checkpoint, s | 4.7; 4.8 (-3%) | 37; 42 (-11%) |
| The versions' delay for each, s | 0.75; 0.75 | 6.1; 10 (-40%), of which 6 were a wait that has since been removed |
| A node's peak, GB | 6.7; 7.4 (-10%) | 47.0; 44.7 (+5%) |

## The rings of whole arrays

`plan` gave 138 MB for a simulation node whose ring took 1,007. It assumed that a rank copies only what is kept, which holds only for samples that are put ready cut.
A declared kind is copied whole, and that one waited for four targets. Whole arrays are now the default, `plan` is told of targets, and it prints what it assumed.
It allows one step more than the five that were measured, for a feeder that is still sending, and gives 1,236 MB.
