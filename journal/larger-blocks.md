# Larger blocks among many trainers

**The problem.** The leader asked for 250 blocks a second for each trainer, so that each trainer's own batches mix well. With samples of 64 KB a block was one sample.
Each costs a stager about 0.4 ms and an answer, and on 448 machines samples took more of its time than gradients did.

**The rule** (`block_bytes` in `keeper/flow/admission.py`). A version mixes all trainers' batches, so more than eight trainers share that number of blocks. Up to eight, nothing changes. Growth has three limits:

- 16 blocks a second for each trainer, since a batch is drawn from 16.
- 512 blocks in a buffer.
- 256 KB. Each link may have one block beyond its credit, and that stands ahead of slices. With 20 feeders' links that is 5 MB. If blocks take two hops, each row-mate may add one.

## Method

These runs, and those of [one hop](one-hop.md) and [the opening flood](opening-flood.md), are `full-1m.toml` on real processes on one machine, with the constants of 448 machines, as in `benchmarks version`.
One build had a switch for each change. What each stager receives was capped with `tc`. The machine's load was 50 to 125 on 32 cores, so counts and processor time say more than a version's length.

| Set-up | Stagers, in rows of | Feeders | Parameters | Cores |
|---|---|---|---|---|
| Large | 30, 15 | 120 | 1 M | 10 |
| Small | 12, 3 | 48 | 0.26 M | 3 |

In the small one's overloads, a stager's places and credit are halved, as it has half the feeders. *Uneven* means that four ranks are eight times as heavy, and every fourth trainer is half as fast.
A *mix* is the total variation between fresh samples and what was offered, by 16 regions, chance included. All runs have [the gate that stays on](gate-stays-on.md), unless they say otherwise.

## By itself

Small, uneven, 150 Mbit/s, a threefold overload for 40 s. Three runs each, in turn.

| | Before | Larger blocks |
|---|---|---|
| A stager's ms for a version | 84, 88, 85 | 75, 79, 70 |
| Its ms for samples, metered | 47, 52, 48 | 33, 32, 29 |
| Fresh samples in a batch, of 64 | 61, 60, 62 | 64, 64, 64 |
| Bias by rank | 0.21, 0.18, 0.22 | 0.21, 0.22, 0.20 |
| A version's mix | 0.18, 0.19, 0.19 | 0.18, 0.20, 0.19 |
| MB that came while the gate was shut: the most | 1.4, 1.2, 1.7 | 2.7, 2.5, 2.4 |

Large, 300 Mbit/s, a load of half the trainers' pace. One run each.

| | Before | Larger blocks |
|---|---|---|
| A stager's ms for a version; for samples | 118; 38 | 92; 19 |
| A version, ms | 815 | 691 |
| One trainer's mix over 32 MB | 0.049 | **0.104** |
| A version's mix | 0.116 | 0.113 |

**The price** is that one trainer's mix is twice as noisy. A version's is not.

**A thin link.** Small, even, 150 Mbit/s, overloaded: versions took 986, 911 and 1,075 ms before, and 910, 1,111 and 1,144 with larger blocks alone. With one hop and the flood's two rules too, they took 1,145, 935 and 986.
The noise of that machine would hide a loss of a tenth.

**Small rings.** Small, even, 730 Mbit/s, a load of 0.87 to 1.0 of the trainers' pace, and rings of 10 MB for steps of 2.7 MB on average. Nothing was dropped, in two runs before and two with all the changes.
The bias by rank was at most 0.001. A trainer's mix over the whole 30 s went from 0.01 to 0.035. In one run the least-fed trainer filled 0.67 of its fresh places, where the mean was 0.87.

## What lost: pooling a feeder's credit

To hold the bytes in flight at their old 2 MB, a feeder's links shared their credit, so that only one had a block beyond it (`patches/pooled-credit.patch`, against 9a4fa93d). One busy stager then holds up the feeder's other links.
Each pair is one run, with one hop, at 730 Mbit/s.

| | Version, ms | A trainer's wait for the mean, ms | Bias by rank |
|---|---|---|---|
| Large, the old gate: not pooled; pooled | 912; 1,279 | 414; 850 | 0.061; 0.069 |
| Small: not pooled; pooled | 784; 996 | 282; 480 | 0.036; 0.146 |
| Small, with links by load | 1,037; 1,128 | 510; 594 | 0.071; 0.079 |

It was meant to shorten that wait, and did so in no pair. To cut blocks down to a link's credit was rejected on paper: links are crowded in every burst, so blocks would be one sample again.
