# Where a trainer's second goes, and what stands in the way

This follows [the end of a round](round-end.md). **The target of 1.5 times the last release's goodput is missed in all three [mid-size cases](mid-size-cases.md). In two of them no loop that waits for its mean can meet it.**

## The account, beside the roofline

One run of each case at a2576980, on a quiet EPYC of 32 cores. The windows were 25, 25 and 45 s, so the first rounds weigh more than in the frozen cases.

| Share of the trainers' time | `heavy` | `hooked` | `churning` |
|---|---|---|---|
| Computing | 0.469 | 0.480 | 0.582 |
| Computing slowly | 0.025 | 0.003 | 0.001 |
| Waiting for the slowest | 0.088 | 0.225 | 0.087 |
| The round's end | 0.327 | 0.195 | 0.193 |
| Slower ends than the median | 0.054 | 0.061 | 0.045 |
| Thrown away | 0.017 | 0.024 | 0.006 |
| Waiting for a batch | 0.020 | 0.013 | 0.008 |
| Outages | 0 | 0 | 0.077 |
| **The round's end, in ms after the last `step`** | **309** | **184** | About 130 |
| Until every stager has the mean | 203 | 36 | About 55 |
| The decision, and its way to the trainers | 20 | 19 | About 10 |
| The optimizer | 82 | 113 | 63 |

The ms are from `--trace`; `churning`'s are worked out from its phases. The roofline is modelled: 8 trainers with the case's spread, equal batches, no faults, and a round's end of a fixed length.

| The share with an end of | 270 ms | 130 | 60 | 0 | The target |
|---|---|---|---|---|---|
| A spread of 0.1: `heavy`, `churning` | 0.55 | 0.68 | 0.77 | 0.87 | 0.68; 0.84 |
| A spread of 0.3: `hooked` | | 0.55 | 0.61 | 0.67 | 0.65 |

**The optimizer alone takes 60 ms here.** Eight trainers make its eight passes over 128 MB at 130 GB/s, through the one memory that they share. So `hooked` can reach 0.61, and `churning` 0.77 before any outage.
Only `heavy` can meet its target, with a sum of 60 ms. On real nodes each trainer has a memory of its own, and one replica's step takes 30 ms on four cores.

**A better deadline cannot beat that.** A leader that knew every gradient's time beforehand, and could leave any out for free, gains at most 0.007 in that model.

## What was built

One replica of 32 M parameters under fused Adam, on four cores of a busy machine. Each figure is a median of six versions, and all of three runs, made in turn, are given.

| An update with a hook that reads one layer | ms | Processor ms |
|---|---|---|
| Before | 57, 64, 64 | 94, 102, 105 |
| 1. The step reads the mean from the lasting mapping | 49, 52, 53 | 84, 87, 85 |
| 2. Copies are written past the cache | 58, 58, 59 | 90, 96, 92 |
| Both | 51, 52, 53 | 81, 84, 86 |

| The repeat of a trainer that is alone | ms | Processor ms |
|---|---|---|
| Before | 70, 74, 80 | 134, 129, 138 |
| 2 | 61, 65, 66 | 115, 115, 115 |
| 3. The repeat stores nothing | 28, 28, 30 | 49, 49, 50 |
| Both | 25, 26, 31 | 48, 48, 57 |

1. A hook is lent the mean through a new copy-on-write mapping, and the step then took a fault for every 64 KB of it. Linux's `pagemap` tells in 1 ms which pages have been written to, and the step reads all others where they are mapped already.
   Keeping the private mappings would have done as well, but they would hold a dead stager's memory.
2. `memcpy` reads a target of a few MB before it writes it. That matters where the memory is the limit, and little for one replica.
3. The kernel reads the copy and only hashes its result: 4 passes in place of 16. A tensor whose hashes are not the live one's and the base's is put back and stepped as before, so the repeat ends in the same state and finds the same faults.
   It is not used with `before_step`, `after_step` or extra state, whose code could look at a tensor that has not gone back.
4. **Making a `Trainer`** took 2.4, 2.4 and 2.7 s, and now takes 1.6, 1.6 and 2.0. Nearly all of it is new pages: 19 times the model's size, and now 15. The trial makes its known mean twice in place of six times, and files are written and read on threads.
   The two were not timed apart. The peak of memory and the fingerprint are unchanged.

**In the frozen cases that is little.** `hooked` ran for 40 s at 8132f900 and with these changes, in turn, on a quiet machine of 32 cores.

| Three runs each | Before | Now |
|---|---|---|
| Share | 0.467, 0.509, 0.507 | 0.518, 0.519, 0.518 |
| Held-out loss | 0.141, 0.112, 0.118 | 0.109, 0.107, 0.111 |
| A usual round's end, ms | 139, 134, 136 | 128, 124, 123 |

`churning` ran so too, but on a host that was short of cores, where the old code's share drifted from 0.32 to 0.49. In each pair the two restarted trainers were back sooner, by 0.1 to 5.9 s.

With the faster exchange of 8132f900 and these changes, one run of `heavy` for 30 s had a share of 0.582, with 0.26 for the round's end. One of `churning` had 0.635, with 0.16 for the round's end and 0.062 for outages. Neither ran in turn with older code.

`step`, once at a2576980, took these times DDP's: 1.13 at 1 M, 1.04 at 25 M, 1.33 with real products and 1.08 with a gradient at `step`. At 25 M that was 1.13 times a plain loop's.
With the faster exchange, one run at 1 M gave **1.33**. It was a new machine's first run. Three more in turn, whose host withheld cores, gave 1.25, 1.06 and 1.15 at 945c4377, against 1.26, 1.04 and 1.23 at a2576980.

## A gradient that is slow throughout: a patch

In every run of `hooked` the same three rounds ended 230 to 470 ms late, and without their slowest gradient. A stager takes a lag to stay as it is, so such a gradient is awaited, and is then left out after all.
[The patch](patches/slow-throughout.patch) expects a lag to go on growing if it has grown in both passes. It gave shares of 0.481, 0.536 and 0.541, and losses of 0.138, 0.103 and 0.095. The first was a new machine's first run of that size, as was the 0.467 above.
It was not run in turn with the code before it. Three tests failed in the first quarter of `tests/protocol` and `tests/simulator`. They were not identified, and the first sixth of `tests/protocol` passes without it. So it is not in the package, and is the next thing to try.

## What stands in the way

| Cause | Measured | What it would take |
|---|---|---|
| The optimizer's passes | 60 to 95 ms a round | [Stepping ahead](early-step.md), with three more copies of the model. It can do nothing before a hook, which must see the whole mean and the old weights. |
| The wait for the slowest | 0.22 in `hooked` | Larger batches or [a late mean](late-mean.md), and both lose more than they gain; or a loop that computes in parts |
| Python for each tensor | With 25 M parameters in 300 tensors, 38 ms of an update's 81, on busy cores. No line has over a tenth of that. | Planning during the wait for the decision, which must not hold views that [another thread can free](bugs/bug-797-sharing-weights-crashes-an-early-step.md); or a kernel that runs behind the Python |
| A restart | 10.3 s from the kill to the next batch, on busy cores: the case's own wait 1.1, imports 4.0, the model 0.3, the trial 1.9, the snapshot's save and transfer 1.9, its load 0.6, updates 0.6 | PyTorch is 2.8 s of the imports. The snapshot could travel during the trial. |
| The first round | Its end takes 0.76 to 1.45 s | It comes once, and is most likely new pages |
| A checkpoint | One or two rounds in 16 s are about 70 ms longer | Not traced further |

## The copies of the model

Two runs of `step --only memory_25m` gave `model_copies` 8.7 and 8.9 (target 6), and `copies_a_further_trainer` 5.4 and 6.2 (3). Nothing was changed.

- **Most nodes hold 5.5 to 6.5.** Three are the copy of the state, and the rest is the stager's: a slot, the mean, and the slices that it sums.
- **The figure is that of the worst node, just after a commit.** Three nodes had 1.1 to 2.6 more in shared memory, which went within 7 s. That fits a third of the state each, and means of plans that were replaced.
  Dropping a share at its commit would lower the figure and not the peak, so it was not done.
- **A further trainer** adds its own copy, 2.3 of shared memory and 0.5 in the stager's heap. Its target needs one copy of the state for a whole node. A trainer without one cannot confirm its step when its neighbour dies.
- **With samples of 20 to 64 MB** a stager no longer passes `memory_mb`. Under a limit of 1,000 MB it peaked at about 500, and with its trainer's batches at about 1,000. Under 1,500, those were 600 and 1,250.

## Wrong guesses

- **That huge pages would speed the step or the check.** They changed neither, as [before](one-pass.md), and making them took 1.7 s.
- **That checkpoints made most of the slow ends.** Round by round, those are mostly the first rounds, and the one in twenty that awaits a straggler in vain.
- **That a loaded state had lost its tripwires,** since hashing it through NumPy takes away the sign that it may move. Moments are copied once more as they are loaded, and an update took 46 ms before a load and after it.

## Against the last release

Three runs each, in turn, on 32 cores. The host withheld cores during the release's first run. Without that run, `heavy` gains 1.17.

| | Share at 29413084 | At 945c4377 | Gain of the median (target 1.5) | Held-out loss at 29413084 | At 945c4377 |
|---|---|---|---|---|---|
| `heavy` | 0.448, 0.483, 0.507 | 0.573, 0.577, 0.595 | 1.19 | 0.099, 0.095, 0.083 | 0.060, 0.064, 0.059 |
| `hooked` | 0.432, 0.435, 0.437 | 0.541, 0.532, 0.541 | 1.24 | 0.130, 0.126, 0.126 | 0.073, 0.076, 0.074 |
| `churning` | 0.567, 0.587, 0.576 | 0.633, 0.633, 0.635 | 1.10 | 0.058, 0.053, 0.055 | 0.043, 0.043, 0.043 |
