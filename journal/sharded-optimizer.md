# Sharding the optimizer's step

**Problem.** On the general path every replica steps the whole optimizer and digests its whole state, after the decision. A prototype without
samples or faults took 530 ms a version with the step sharded along each row, against 608 without, at 25 M parameters and 500 ms of compute.
We resolved to keep a sharded step if it gained 10% on the real system, with the promises checked as strictly. Its rival is
[`step_ahead=True`](stepping-ahead.md), which hides the same work behind the backward pass and keeps every replica whole.

[patches/sharded-optimizer.patch](patches/sharded-optimizer.patch) applies to commit ec4cccd. It adds `Trainer(..., shard_optimizer=True)`,
and the cases `sharded_1m`, `sharded_25m` and `sharded_100m` to `python -m benchmarks step`.

## What was built

1. A slice's root sends the mean down its column, as a fourth stage. Every owner, one in each row, steps a copy of that slice's weights and
   moments with PyTorch's fused Adam kernel, on the stager's worker threads. The kernel works in place, so each 512 kB is copied and then
   stepped while it is in cache. A million values take 1.6 ms; pieces from 128 kB to 4 MB took 1.6 to 2.0.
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

Not timed yet.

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
