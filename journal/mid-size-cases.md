# Three cases with a mid-size model

**Problem.** [`uneven`](uneven.md) has a model of 1 M parameters, and Headrace was tuned to it. With tens of millions, trainers stood idle for half of the time, and no frozen case
showed that. Two benchmarks split the trainers' time, each in its own way, and neither put it in its result. So three more cases were frozen at cb969298, before any work on their speed.

Each has 8 trainers, 32 M parameters in 16 layers, fused Adam, 400 ms of compute for 32 samples, and a window of 45 s (`benchmarks/workloads/uneven-mid.toml`).

| Case | What it adds |
|---|---|
| `heavy` | Log-normal sizes with a sigma of 1.5, and compute that follows bytes. The gradient comes from `autograd.grad`, so neither side sends any of it early. |
| `hooked` | A spread of 0.3 in place of 0.1. A hook on the optimizer reads one layer's norm, and the run fails if it did not see a gradient at each step. |
| `churning` | A trainer is killed at 4 s, a node at 19 s and the leader at 34 s. Each is restarted 1 s later. |

## Choices

- **One account of the time** (`benchmarks/harness/causes.py`) walks along each trainer's clock, so the causes add up with no remainder. It does not part the optimizer from the rest of the round's end.
  That would take a hook, and a hook changes how Headrace steps. `--trace` parts them.
- **A wrong first rule.** A wait was an outage only if the kill fell inside it. But the peer's survivors meet a kill in one step and wait after it, so a trial on crowded cores showed 0.32 as a wait for batches.
  Now a kill counts until the trainer's next gradient that is used.
- **The peer recovers from memory.** A restart from a checkpoint every 16 s would lose about half of the work between kills, and flatter Headrace, so it was not built. The survivors wait for the successor, form a new
  group and send it their state. The peer writes no checkpoint, keeps its loader when a node is killed, and has no leader to lose. torchft, which would not wait, is in `weather`.
- **The peer's other settings** are [those found at 25 M](sst-peer.md#on-the-layered-workload), and were not searched again. It waited for batches for 0.3% of the time, so SST's settings can gain it nothing.
- **The loss is of a stand-in.** The harness's gradient ignored the batch, so its loss said nothing. Here the gradient's noise falls with the root of the batch's size, and the loss on unseen samples is known exactly.
  It does not depend on the samples' contents, so it shows no bias and no forgetting; `learning` does. Offline, 48 versions end at 0.13 of the first loss. Half as many samples again give 0.04 as 72 versions,
  but 0.17 as 36 versions of twice the batch, and 0.42 as 18 of four times.

## First figures

The package of 29413084 and that of d68e9619 ran in turn, three times each, with the benchmarks of d68e9619. Between them lie bug fixes, and no work on speed. Headrace had 16 cores of an EPYC.
**The peer ran at the same time on the other 16,** so the two shared the memory's bandwidth, and figures from a machine with one run on it may be higher. Compare only with runs made in turn.
Every run kept the promises. `benchmarks/results/mid-size.json` has them all.

| Figure | 29413084 | d68e9619 |
|---|---|---|
| `heavy_share` | 0.405, 0.414, 0.428 | 0.441, 0.439, 0.432 |
| `hooked_share` | 0.376, 0.363, 0.369 | 0.389, 0.367, 0.375 |
| `churning_share` | 0.506, 0.473, 0.468 | 0.483, 0.485, 0.470 |
| `heavy_peer_ratio` | 1.11, 1.16, 1.12 | 1.30, 1.23, 1.26 |
| `hooked_peer_ratio` | 0.74, 0.74, 0.77 | 0.77, 0.77, 0.76 |
| `churning_peer_ratio` | 1.06, 0.95, 0.96 | 0.97, 0.99, 0.94 |
| Held-out loss, `heavy` | 0.138, 0.135, 0.131 | 0.117, 0.120, 0.118 |
| Held-out loss, `hooked` | 0.184, 0.189, 0.182 | 0.161, 0.185, 0.178 |
| Held-out loss, `churning` | 0.079, 0.095, 0.093 | 0.091, 0.087, 0.096 |

The fixes cost no speed that shows here. `heavy` is about 6% faster, mostly by a shorter wait for others; why was not traced. Its ratio rose further because the peer happened to be 6% slower in those runs. A run held 18 GB, which is over 17 copies of the model a trainer.
**In `hooked` Headrace has only three quarters of the peer's goodput,** and under kills it is no better than a peer that stops for each restart.

These are the shares of the time at 29413084, as means of the three runs.

| Cause | `heavy` | Its peer | `hooked` | Its peer | `churning` | Its peer |
|---|---|---|---|---|---|---|
| `computing` | 0.424 | 0.361 | 0.376 | 0.488 | 0.490 | 0.483 |
| `computing_slowly` | 0.005 | 0.000 | 0.004 | 0.000 | 0.004 | 0.000 |
| `for_others` | 0.118 | 0.310 | 0.177 | 0.238 | 0.084 | 0.085 |
| `round_end` | 0.372 | 0.300 | 0.344 | 0.225 | 0.247 | 0.230 |
| `slow_round_ends` | 0.047 | 0.017 | 0.068 | 0.035 | 0.059 | 0.022 |
| `thrown_away` | 0.016 | 0.000 | 0.014 | 0.000 | 0.005 | 0.000 |
| `for_batch` | 0.018 | 0.002 | 0.016 | 0.003 | 0.010 | 0.003 |
| `outages` | 0.000 | 0.000 | 0.000 | 0.000 | 0.100 | 0.171 |
| `unfinished` | 0.000 | 0.010 | 0.000 | 0.009 | 0.000 | 0.006 |

The round's end is the largest loss in all three, and is longer than DDP's in each. With a free round's end, no faults and equal batches, waiting for all 8 would give 0.87 at a spread of 0.1, and 0.67 at 0.3.

## After the shorter round's end and the packing

29413084 and a0ef2af6 ran in turn, three times each, alone on a quiet machine of 32 cores. With no peer beside them, the old shares are higher than above.

| Case | Share at 29413084 | At a0ef2af6 | Median's gain (target 1.5) | The round's end, before; after |
|---|---|---|---|---|
| `heavy` | 0.447, 0.456, 0.477 | 0.511, 0.516, 0.527 | 1.13 | 0.33; 0.33 |
| `hooked` | 0.435, 0.428, 0.426 | 0.502, 0.493, 0.513 | 1.17 | 0.30; 0.19 |
| `churning` | 0.570, 0.558, 0.558 | 0.592, 0.589, 0.591 | 1.06 | 0.22; 0.18 |

All three miss. In `heavy` the round's end is still a third of the time, and two thirds of that is [the stagers' sum](round-end.md), which begins only at `step`. So the exchange is next, and not the trainer.

`heavy` and `hooked` ran so again at e8da697f, for their held-out loss at equal time. It is lower in both. `churning`'s was not read.

| Case | Share at 29413084 | At e8da697f | Held-out loss before | After |
|---|---|---|---|---|
| `heavy` | 0.427, 0.464, 0.504 | 0.514, 0.483, 0.526 | 0.121, 0.114, 0.085 | 0.080, 0.095, 0.077 |
| `hooked` | 0.423, 0.436, 0.431 | 0.506, 0.493, 0.505 | 0.135, 0.124, 0.131 | 0.089, 0.092, 0.086 |

`heavy`'s ranges overlap here, so its gain of 1.11 is within the old code's spread.
