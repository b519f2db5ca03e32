# Measuring the weather

**Problem.** A large job mostly suffers slowness, not death, and no frozen benchmark had any. `goodput` pauses a node for 2 s every 10 s, which is some 30 times
the likely rate at 512 nodes, and all its links are loopback. So `python -m benchmarks weather` was frozen before the round was redesigned.

## Method

Each keeper, feeder and training node has a network namespace, behind a `tbf` link with 9,000-byte frames and a queue of 32 MB each way. Samples of 64 KB
are offered at three times what trainers can take, over the same links. Layers sleep in place of an accelerator. Headrace has its default settings, except for
the size of the stagers' buffers. A gradient counts if it leads to the final checkpoint. It is spread over the time of its step, so that 30 s with 17 versions
does not read in steps of 6%. The first 6 s are left out.

| Case | Nodes; parameters; compute; links | Figure |
|---|---|---|
| `thin` | 8; 25 M; 500 ms; 1 Gbit/s | Goodput over DDP's in float32, and with PyTorch's 16-bit hook, for 30 s. Headrace has its narrowest wire. Nobody checkpoints meanwhile. |
| `bad_link` | The same at 10 Gbit/s, in float32 | Goodput over DDP's, for 30 s from the moment that one link falls to a tenth |
| `grey` | 8; 0.26 M; 50 ms; 2 Gbit/s | For each of 15 faults of 20 s: gradients that count, for each healthy node and second, over the same in 20 s of calm. A short batch counts in proportion. |
| `fleet` | 16; 4.2 M; 500 ms; 2.5 Gbit/s | Goodput for 75 s, over what live trainers could take at their own speed if none waited. The ratios are of those shares. |

The grey faults are in `benchmarks/weather/schedule.py`. The time to notice one counts. They follow each other in one run, 4 s apart, and all are compared with
the calm before the first, so harm that lingers is charged. Where one node after another is paused, seven count as healthy, the one that has just woken among them.

**The fleet's weather** is that of 2,048 nodes. Short events keep their rate and length, so a synchronous job loses here what it would there. Long states keep
the share of time for which any node has them. It takes 2% of the capacity, which comes off the ceiling.

| Event | Here | Basis |
|---|---|---|
| A trainer pauses for 0.1 to 0.5 s | 8 a minute | The length is that of garbage collection in large training jobs. The rate is a judgement. |
| A node freezes for 2 s | 0.8 a minute | Judgement |
| A node is 1.25 times slower | 73% of the time | Derived from a small published count of slow GPUs, so very uncertain |
| A link has a quarter of its speed | 80% of the time | Judgement: a tenth of the congestion reported on shared Ethernet |
| A node is 1.1 times slower, and every step varies by 2% | Always | Reports of 0.5% slow hosts; the slowest of 16 at 2% is about the slowest of 2,048 at 1% |
| A link is down for 5 s | Once; charged at 0.04 a minute | Judgement |
| A node dies | Once; charged at 0.009 a minute | A reported 6.5 for each 1,000 node-days |

Rare events are not sped up. Each has 12 s of its own after the weather, and the seconds lost there are weighted by its rate. DDP is spared the death, since
16 nodes cannot show what a large restart costs; at 165 s it would lose 2.5% more. The simulation never goes back to a dump. A model of this weather gives an
ideal system 1.3 to 1.45 times DDP's goodput, so distrust more.

**Checks.** A run gives figures only if it passes `check/judge/measured.py`: blocks, bytes, accounts, replicas, commits and the replay share. That does not look
at the mean itself, and a faster round could get that wrong unseen. So trainers also write down 32 weights of each layer at each version, and `means.py` steps
Adam on them from the contributions that the ledger lists. Its tolerance for narrow wires was set against 8 bits with stochastic rounding, which passes, while
one contribution too many among eight does not. The peers' means are checked too, up to the first version that lacks a replica.

## Tuning the peers

Both read from [the same SST loaders](sst-peer.md), and neither takes checkpoints. torchft's own DDP wrapper waits for each bucket in turn, so here its sums
are started from hooks and awaited after the backward pass. Figures are shares of the ceiling, from one short run each, three or four at once on a 32-core EPYC.

| DDP's bucket, MB | 4 | **4, two links** | 12 | 25 |
|---|---|---|---|---|
| `thin` | 0.282 | **0.284** | 0.278 | 0.274 |
| with the 16-bit hook | 0.418 | **0.446** | 0.443 | 0.426 |
| `bad_link` | 0.290 | **0.295** | 0.293 | 0.282 |

| In `fleet` | Calm | Weather | Link down | Death |
|---|---|---|---|---|
| DDP, buckets of 1 MB | 0.73 | 0.648 | 0.31 | |
| **2 MB** | 0.86 | **0.680** | 0.39 | |
| 4 MB | 0.86 | 0.659 | 0.40 | |
| torchft, 2 MB; timeouts of a sum and of heartbeats 250 and 200 ms | 0.84 | 0.662 | 0.77 | 0.67 |
| **600 and 400 ms** | 0.83 | **0.687** | 0.72 | 0.81 |
| 8 s each | 0.82 | 0.683 | 0.37 | 0 |

## Wrong guesses

- **The shortest timeouts are not torchft's best.** Most pauses here are shorter than an eviction and a new copy of the weights.
- "Connect timeout" in torchft's log was first blamed on Gloo's lazy links. They work: that run had made 96 versions, and the message came at its end.
- Four cores seemed enough for layers that sleep. On them torchft's calm share was 0.44, against 0.83 on eleven.

## First figures

At 0d300a8e, with seed 1: one run each, on 12 to 20 cores of a 32-core EPYC that another case shared. Every check passed.

| Figure | | Shares of the ceiling |
|---|---|---|
| `thin_ratio`, `thin_ratio_half`, with bfloat16 | 1.55, 0.91 | Headrace 0.448; DDP 0.290, and 0.494 with its hook |
| `bad_link_ratio` | 0.84 | 0.247; DDP 0.295 |
| `fleet_share`, `fleet_ratio_ddp`, `fleet_ratio_torchft` | 0.67, 0.95, 0.94 | In calm 0.865; DDP 0.886; torchft 0.878. In the weather 0.669, 0.708 and 0.716. |
| `worst_grey_share` | 0.18 | |

| Grey fault | Share |
|---|---|
| A node's link at a tenth; at a thirtieth; only inwards; only outwards | 0.46; 0.72; 0.75; **0.18** |
| A node that is lossy; flapping; throttled | 0.78; 0.91; 0.68 |
| The leader's link at a thirtieth; lossy; flapping | 0.97; 0.91; 0.94 |
| A throttled leader; etcd's leader; a standby | **0.19**; 0.36; 1.01 |
| Always a node paused, for 2 s; for 0.3 s | 0.97; 0.70 |

One run says little about a single fault: in another, with faults of 5 s, the link at a thirtieth gave 0.20. The wire would allow DDP's 16-bit hook about 0.54,
so that peer may have up to a tenth more to give. In short fleets on 16 cores, two links to each peer gave DDP 0.695 and torchft 0.702, and buckets of 4 MB gave
torchft 0.676. Those runs had more cores than the tuning above, so they settle nothing, and the settings stayed.
