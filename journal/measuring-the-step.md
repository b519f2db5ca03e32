# Measuring the step

**Problem.** `goodput` mixes the round's speed with pauses and overload, and `allreduce` times an exchange with no backward pass to hide
behind. To rebuild the round we needed the time from one version to the next beside DDP's, through the public API alone, so that one
benchmark could run on the old round and the new. That is `python -m benchmarks step`.

Eight trainers run the [layered model](measuring-goodput.md#the-layered-workload), each on a stager of its own, in two rows. Samples of
64 KB are offered at twice the rate that they could take, which is about 50 MB/s at every size. DDP is spared the samples, and neither takes checkpoints.

## The figures

| Figure | What it is |
|---|---|
| `ddp_ratio_*`, `general_ratio_25m`, `shared_node_ratio_25m` | Our mean time a version, **divided by participation**, over DDP's. So a round that leaves trainers out gains nothing. Compute takes as long for a short batch as for a full one. |
| `each_bucket_ratio_*` | The same, over DDP with an optimizer step for each bucket |
| `real_ratio_25m` | Layers do three real products of 256 rows. The whole run, with keepers, etcd, feeders and ranks, shares eight cores. |
| `plain_ratio_25m` | Our default path, over eight plain loops that share the machine, meet at a barrier after each step, and exchange nothing |
| `at_step_ratio_25m` | The gradient is in 300 tensors, and our loop sets `.grad` itself, so nothing can travel before `step`. DDP has one bucket, which it fills during an ordinary backward pass. |
| `bfloat16_ratio_25m` | Our time with bfloat16 on the wire, over ours with float32 |
| `pause_ms_25m` | A stager and its trainer are stopped for 2 s, once in each of five phases. The longest that **any** other trainer then waits for a step, less the usual time, until a round after the victim is back. |
| `missed_round_ratio` | A trainer is two rounds late, twice before its forward pass and twice in the middle of backward. The mean time of those four rounds, over DDP's calm one. |
| `longest_miss_streak` | The most gradients in a row that one trainer had miss, after any of those, or after four late starts and a pause at 1 M and at 25 M with 40 ms of compute. The disturbed gradient counts. |
| `locked_out` | Whether some victim was in no version 12 s after its disturbance. A trainer that sits out makes no gradients, so the streak alone would not show it. Each case also gives `rounds_away`. |
| `model_copies` | The worst node's peak PSS over 3 s, after a join and two versions after a commit. Less the same node with a tiny model, a plain loop's needs and all of `update_log_mb`; over the model's size. |
| `copies_a_further_trainer` | What each of two more trainers adds to the node that joined, less an empty trainer and a plain loop's needs |

A pause is aimed by the clock, from the start of the victim's batch, since the public API does not show the round's phases.
`on_version` is not used, because passing it makes a trainer check its state again.

## Checking every mean

| Way | Trouble |
|---|---|
| Look at `.grad` in a step hook | An optimizer that is stepped in shards may call no hook, and no trainer sees the whole mean |
| Replay the whole model in one process | Eight gradients of 400 MB a version take longer than the run |
| Marked coordinates, as the observer has | Leaves all other elements unchecked |
| **Weights and gradients that repeat every 1,021 elements** | Would flatter a system that compressed them |

Before each batch, inside the forward pass's time, a trainer takes the least and the greatest weight at each place in the period. After the
run, one period is replayed in float64 from the contributions that the trainers saw applied. So every element of every version is checked, DDP's too.
Trainers ask for batches of different sizes, so that the weighting by samples matters. Adam's epsilon is 1, since with the usual one a step
hardly depends on the mean's scale.

| The largest error in a weight | In that version | At its worst, later |
|---|---|---|
| Rounding, in float32; in bfloat16 | | 1e-7; 8e-4 |
| A contribution left out; counted twice | 7e-4; 6e-4 | 4.5e-3; 3.9e-3 |
| A mean not weighted by samples | 6e-4 | 3.8e-3 |
| One contribution's weight off by one sample | 9e-6 | 6e-5 |
| **Allowed, in float32; in bfloat16** | **5e-6; 2e-3** | |

So with bfloat16 a wrong contribution shows only about three versions later, and not at all in a run's last three.

## DDP's settings

Mean ms a version on a shared 32-core EPYC; [sst-peer.md](sst-peer.md#on-the-layered-workload) has those for 25 M. Unless said, there is one link
to each peer, dialled lazily, under CUBIC. `--peer-only --gloo KEY=VALUE` tries others.

| | Bucket in MB: ms | Other settings |
|---|---|---|
| 1 M | 0.5: 64, 122; **1: 59, 57**; 2: 60, 58; 3: 62, 60; 4: 64, 64 | Two links 58; all links dialled at once 60; BBR 58 |
| 100 M | 16: 2,283; **25: 2,264**; 64: 2,329 | With 16 MB, two links 2,306 and four 2,305 |
| Real products, with other work on those cores | 4: 813; 12: 873; **25: 748**; 50: 833; 100: 895 | Two links 751 |

## The old round

One run of each, while other work took 6 to 18 of the 32 cores. The round here still began when the backward pass had ended.

| | Headrace, ms | DDP | With a step for each bucket | Ratio |
|---|---|---|---|---|
| 1 M | 74 | 58 | 64 | 1.29 |
| 25 M | 800; on two nodes 751; in bfloat16 714 | 569 | 528 | 1.41 |

A missed round took 925 ms, and a pause added up to 1,789. The longest streak was 7, with the long exchange. The node that joined held
24.3 copies of the model and the others 6.5 to 11.5; each further trainer added 7.0.

In those pauses the versions themselves lost at most 520 ms in all, so one trainer alone had the long wait. Our guess is that it was saving
a snapshot for the victim. Each pause therefore also reports `version_added_ms` and `lost_ms`.
