# Sharding the optimizer's step

**Problem.** On the general path every replica steps the whole optimizer and digests its whole state, after the decision. A prototype without
samples or faults took 530 ms a version with the step sharded along each row, against 608 without, at 25 M parameters and 500 ms of compute.
We resolved to keep a sharded step if it gained 10% on the real system, with the promises checked as strictly. Its rival is
[`step_ahead=True`](stepping-ahead.md), which hides the same work behind the backward pass and keeps every replica whole.

**Verdict: not kept.** In its better runs at 25 M it took 6 to 8% less time than the general path, and about as long as stepping ahead.
At 100 M its better run of two took 10% less than the general path, and 6% less than stepping ahead. So it just reaches the mark against the
general path, at one size; it does not against stepping ahead; and it keeps far fewer promises than either. It also needs less than stepping
ahead does: a quarter to a third less CPU, and a sixth to a quarter less memory.

[patches/sharded-optimizer.patch](patches/sharded-optimizer.patch) applies to commit e3abee4. It adds `Trainer(..., shard_optimizer=True)`,
and the cases `sharded_1m`, `sharded_25m` and `sharded_100m` to `python -m benchmarks step`.

## What was built

1. A slice's root sends the mean down its column, as a fourth stage. Every owner, one in each row, steps a copy of that slice's weights and
   moments with PyTorch's fused Adam kernel, on the stager's worker threads. The kernel works in place, so each 512 kB is copied and then
   stepped while it is in cache. A million values take 1.6 ms; pieces from 128 kB to 4 MB took 1.6 to 2.0.
   With exactly two rows, the two owners swap their sums instead, and each takes the mean.
2. The new weights go straight into the attempt's result, and along the row where the mean went before. So the same bytes travel.
3. The leader decides once every row reports the same digest of the weights. Each owner then keeps that attempt's moments.
4. A trainer's parameters become views of the decided vector, with no copy, and the decision's digest is its own, with no reading.
   It reads its weights once a round, before it offers, and holds them against that digest. It has no moments.

The step is in the stager because a trainer is in its backward pass when the slices arrive, and because a late trainer must not hold up its
node's slices. The price is that stagers import PyTorch.

Tests in the patch show that an owner gets the very bits of fused Adam and AdamW, that a changed weight is noticed, and that every version is
right on two rows with trainers that are late before and during the backward pass. The benchmark checks every mean from the weights, as on the
other paths. It has not been through the simulator, the model checker, the observer or chaos.

## The race

Eight trainers on eight stagers in two rows, on one 32-core EPYC, with samples flowing and every mean checked. The paths took turns.
**The machine was shared, and the load decides these figures more than the path does.** So each time, in mean ms a version, is followed by
the cores that other work used meanwhile. No run was made on separate machines.

| | General | Stepping ahead | Sharded |
|---|---|---|---|
| 25 M and 500 ms of compute, 20 versions: first turn | 606 (9) | 562 (3) | 558 (10) |
| second turn | 608 (7) | 571 (6) | 574 (14) |
| third turn | 639 (16) | 613 (15) | 665 (25) |
| earlier, after a trace | | 572 (5) | 646 (20), with a median of 587; through roots 568 (7) |
| once more, at the end | | | 571 (16) |
| 25 M, real products on 8 cores, 10 versions | 1,322 (20) | 1,388 (19) | 1,386 (22), with a median of 1,270 |
| 100 M and 2,000 ms of compute, 6 versions | 2,386 (12) | 2,275 (20) | 2,655 (26); run again, 2,144 (19) |

The sharded runs happened to meet the most load in every turn, so the table is unfair to them. The runs with real products shared their
cores with other work, took nearly twice DDP's usual 748 ms, and rank nothing. DDP took 630 (29) at 25 M, and 607 (28) with a step
for each bucket; on a quieter machine it has taken 569 and 528.

| Stagers and trainers together | General | Stepping ahead | Sharded |
|---|---|---|---|
| CPU, ms a version: 25 M, the three turns | 3,367; 3,585; 3,517 | 4,781; 4,901; 4,357 | 3,133; 3,335; 2,601 |
| real products | 7,302 | 8,382 | 7,678 |
| 100 M | 12,435 | 13,343 | 9,278; 10,320 |
| A node's PSS in MB, read once after the timing: 25 M | 1,294 to 1,309 | 1,645 to 1,663 | 1,349 to 1,385 |
| 100 M | 4,285 | 5,703 | 4,217; 4,211 |

Sharding saves no memory against the general path here. An owner has two generations of a quarter of the moments, and its stager holds
PyTorch. Wider rows would do better.

### Where the time goes

The traces are the fairer comparison, since they are medians and show the causes. Each has nine rounds at 25 M. Times are ms from the last
trainer's entry into `step`.

| | Stepping ahead | Sharded, through roots | Sharded, swapping sums |
|---|---|---|---|
| The last offer | 18 | 20 | 20 |
| The leader begins to decide | 38 | 49 | 38 |
| The last trainer has its update | 50 | 58 | 44 |
| Its next forward pass begins | 66 | 59 | 45 |
| The whole round | 577 | 559 | 551 |

Sharding does what it should: the 15 ms that a replica that steps ahead still spends after the update become 1. But the decision now waits
for the last slices' step, which cost 11 ms until we had the two rows swap their sums. That short cut does not exist with three rows or more.
The check of the weights ends before the last slices do, so dropping it would gain little.

The best that we saw, 551, is 4.5% under stepping ahead in its trace, and 9% under the general path's 606. To gain 10% on stepping ahead's 562,
a version would have to take 506 ms, of which 500 are compute.

Our wrong guess came from the prototype, which raced sharding against a step
that was not hidden: most of its gain was from hiding the step, and little from dividing it. Where no core is spare, or rows are wide, the CPU
that it saves might still tell. We have not shown that either way.

## What it lacks, and what the promises would have cost

| Promise | In the patch | What it would take |
|---|---|---|
| No straggler tail | **No stand-ins.** A paused stager stops the run for as long as it is paused, since no row-mate has its moments. | Another row's owner sends the stand-in its stepped slices, and sends the owner its moments when it is back: three times the bytes, over links that are not dialled. The leader must know who holds which version's moments, and root each slice there. |
| P5: joins | **No stager may join, leave or restart** after version 0, and each needs a trainer at version 0, which gives it the first weights. A stager that lacks moments raises. A trainer's snapshot loads with the right digest, but no run has tried that. | Every change of the grid moves the slices' edges, so moments must be cut anew and moved while rounds go on. The weights' digest depends on those edges too, and would have to be made independent of them. |
| P4: saved means committed | **A checkpoint has no moments,** so a run cannot be restored, and an export has no optimizer state. | Gather one version's moments from a whole row, which holds them still meanwhile, and scatter them on a restore. That is a second path for saving and loading, beside the one through a trainer. |
| P2, P4: losing a node | A column's moments are on as many nodes as there are rows, and on only one with four nodes or fewer. | If those die, go back to the last commit. Today any one surviving trainer has the whole state. |
| P3: one state a version | Only weights are digested. Damaged moments show a round later, as rows that disagree, and the run then stands still. With one row nothing shows them. | Hash the moments too, and have three rows to outvote a bad owner, which is nine nodes by default. |
| P3: a damaged replica | A loop that writes to a weight writes into the stager's memory: into its neighbours' weights, the log, and what the owner steps next. It is noticed, but can not be repaired on that node. | Map the weights read-only, which turns the mistake into a crash; or copy them, which gives back part of the gain. |
| Any loop | Adam and AdamW with one group, in float32 on a CPU. A scheduler, clipping, step hooks, a bfloat16 wire and an unused parameter each get a clear error. A view of a weight that the loop keeps shows reused memory a few versions later. | Settings would travel with each version. Clipping needs the whole mean first, and the flags for unused parameters come last, so either ends the overlap. On a GPU the step would move from the GPU to the host. |
