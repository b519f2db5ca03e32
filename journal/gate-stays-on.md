# The gate stays on in a flood

**The problem.** A stager's *gate* is shut from its trainer's gradient until the next batch begins, so that no samples are read in the middle of a sum.
One block that had waited three quarters of a step switched it off, for fear of full rings. In a flood every block has waited so long, so the gate was off just when it was needed.

**The decision.** That rule is gone, and nothing replaces it. The gate also stays open while the stock is under two batches, and that is enough: trainers never starve, so a load that they can keep up with has left the rings by its next step.
Thinning, handovers and the weighing of replays now wait for the gate too. Only a stager that is idle or lags hands over at any time.

Every figure below is from real processes on one busy machine, with `full-1m.toml`'s samples, and is one for each run. *Large* is the shape of `benchmarks version`: 30 stagers and 120 feeders on ten cores.
*Small* is 8 stagers on three cores, with two hops. A cap is on what each stager receives. The *tail* is a stager's processor time from its last slice until it has the decided mean.

## What it gains, and its price

| Large, the first 22 s, with one sample a block | The old rule | The gate stays on |
|---|---|---|
| A stager's ms on samples, for a version | 110, 119, 112 | 80, 76, 79 |
| MB of samples that it read, for a version | 19.6, 21.1, 20.0 | 13.2, 12.4, 18.7 |
| **Bias by rank** (chance gives 0.02) | 0.036, 0.032, 0.041 | **0.134, 0.104,** 0.036 |

**So by itself it is unfair.** It mostly saves time by reading the flood more slowly. Every feeder then sent at one pace, and the heavy ranks' samples were still in their rings: the lightest fifth of the ranks had up to 1.56 times its share, and the heaviest 0.67.
It therefore came together with links by load and thinning at the feeder ([N92](bugs/bug-n92-bias-by-rank-in-a-flood.md)). Both columns below have those, and larger blocks.

| | The old rule | The gate stays on |
|---|---|---|
| **Small, 48 feeders, 200 Mbit/s, 40 s** (not in turn) | | |
| A version, ms | 945, 1,088, 996 | 971, 847, 854, 969 |
| The tail, ms | 43, 49, 45 | 31, 22, 25, 25 |
| Fresh samples used | 20,801, 18,110, 20,401 | 21,824, 24,178, 24,064, 21,290 |
| Bias by rank | 0.030, 0.026, 0.025 | 0.039, 0.029, 0.024, **0.062** |
| **Large, 300 Mbit/s, 30 s; four ranks 8 times as heavy, one trainer in four half as fast** | | |
| A version; the tail, ms | 721; 28.5 | 703; 24.6 |
| Bias by rank | 0.024 | 0.025 |

The small case has links that barely carry what training uses, and there the gate still costs some fairness.

**Small rings lost nothing.** These had those uneven ranks and trainers, 16 feeders, 200 Mbit/s and one sample a block. The load is over the pace that the trainers had in that run.

| Step; ring | Load: old; new | Ticks in which the old rule held the gate open | Dropped: old; new |
|---|---|---|---|
| 2 s; 28 MB, of 56 for all ranks' step | 0.71; 0.70 | 9% | 0; 0 |
| 6 s; 64 MB, of 190 | 0.88; 0.79 | 25% | 0; 0 |

Under such a load the stock is seldom two batches, so the gate is mostly open anyway.

## What lost

**Shutting in mid-sum, once the stock is enough** (`patches/gate-shuts-in-mid-sum.patch`). A step arrives when the stock is lowest, so that sum often has an open gate, and the whole burst is read in it. We expected a plain gain.

| | As it is | With the patch |
|---|---|---|
| Large, 800 Mbit/s, after the flood: MB read in the tail | 1.09, 0.85 | 0.51, 0.19 |
| There, the tail, ms | 18.0, 18.8 | 18.7, 19.5 |
| There, a version, ms | 666, 667 | 684, 683 |
| Small, 400 Mbit/s, after the flood: a version, ms | 721, 702, 764 | 701, 703, 666 |
| Small, the light load with steps of 6 s | 964, 838 | 999, 859, 963 |

Presumably what is kept out of the tail then shares the link with the slices that leave during the next backward pass. That was not traced.

**A stock of a whole step, as the condition for the old rule,** was not built. It needs the intake, which is unknown in a run's first seconds, and the runs above showed nothing for it to guard.

## The rest of a block's way through a stager

A sampling profile of 20 stagers in the large shape, over the flood and 30 s more, with larger blocks and one hop. A version took 67.5 ms of a stager's processor time.

| Part | ms |
|---|---|
| Ticks, ten a second, in a dozen parts | 7.0 |
| Placing, keeping and answering blocks, without reading them | 6.2 |
| Accepting and closing feeders' links | 3.7 |
| Drawing a batch, and moving it to the reservoir | 3.6 |

No function in those has over 0.7 ms of its own. In a warm loop, keeping and drawing a batch's blocks takes 1.1 to 1.6 ms, so most of the cost is presumably cold caches, and fewer calls gain little.

| Change | By itself |
|---|---|
| Plain loops for a draw's bytes and a block's samples; nothing asked about fatal puts or held-out steps where there are none; no window in a feeder's answer | In that loop, with four samples a block: 4,438 calls a batch became 3,173, and 1.30, 1.40 and 1.77 ms became 1.09, 1.15 and 1.60. With one: 16,213 became 11,753, and 4.4, 4.6 and 5.1 ms became 3.7, 4.6 and 5.2. Eight of the simulator's seeds were compared, and kept their fingerprints. |
| While a backlog grows, the newer blocks are surveyed for a draw, and not at every tick | With 400 of unlike lengths, 2.0 ms a tick became 1.0 ms a batch. With 20,000, one survey takes 65 ms for 161. One run each. |

**Left as they are,** with 100,000 unseen blocks: a first thinning's first turn takes 0.2 to 0.4 s, once; `thin_to` takes 20 to 50 ms with 20,000 left; and `max_age_s` costs 5 ms a tick.
Doing the upkeep of memory and saved samples only in some ticks would save under 2 ms a version, and would make the limits on memory later.
