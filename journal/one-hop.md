# One hop among hundreds of feeders

**The problem.** A block took one hop only if a feeder's step had 1 MB for every stager ([hops.md](hops.md)). On 448 machines a feeder keeps 1 MB in all, so nearly every sample crossed two links, and a stager received as many bytes of samples as of gradient.

**The rule** (`Sender._turn`). From 256 feeders on, blocks are direct, and a link's turn is four blocks or 1 MB. Each row then hears from 256 feeders in a burst, and each member from over 16, so the second hop has little left to mix.
A stager with far less appetite than its row still passes blocks on.

| Option | Verdict |
|---|---|
| From 1,024 feeders | Not built. A run of just that many would change its wiring whenever one feeder is lost. 256 is where feeders already visit only a few rows. |
| Only while blocks are at least 200 KB, in turns of 1 MB | **A wrong guess.** Blocks follow the flow, so a light load kept two hops (1.84), and so did a run that had slowed down (1.51), which slowed it further. |
| **Turns counted in blocks** | A dial costs a stager about 0.4 ms, as a block does. So one for four blocks is cheaper than their second hop at any flow, and a turn stays a small part of a small buffer. |

## By itself

The set-ups are those of [larger-blocks.md](larger-blocks.md#method), and both columns have larger blocks.

| Small, uneven ranks and trainers, 150 Mbit/s; three runs each | Two hops | One |
|---|---|---|
| Hops a byte | 1.65, 1.65, 1.63 | 1.03, 1.03, 1.03 |
| A stager's ms for a version | 75, 79, 70 | 69, 69, 65 |
| MB that the feeders delivered to each in 40 s | 202, 185, 232 | 296, 307, 322 |
| Bias by rank | 0.21, 0.22, 0.20 | 0.07, 0.07, 0.06 |
| Fresh samples in a batch, of 64 | 64, 64, 64 | 64, 64, 64 |

| Large, even, no cap, 40 s with the flood; one run each | Two hops | One |
|---|---|---|
| MB into a stager for a version | 20.5 | 14.8 |
| Its ms for samples; for dials | 27.8; 1.4 | 16.4; 3.5 |
| One trainer's mix: over 32 MB; over the run | 0.104; 0.034 | **0.170**; 0.047 |
| A version's mix | 0.048 | 0.051 |
| Fresh samples in a batch | 64.0 | 62.6 |

After the flood, at 730 Mbit/s, a stager received 12.8 MB for a version, of which 8.4 are gradient. Its batches had 61.9 fresh samples, and the least-fed trainer's 57.

**The price** is in the second table: a trainer's short windows are noisier, and supply is lumpier.

## Dials and sockets

A feeder among so many already visited a few rows in a burst, one for each MB. So short turns add next to no dials. These are counts, from the real sender with stagers that answer at once, for 120 feeders of uneven load.

| Dials that a stager takes in a step | 1 MB a feeder: two hops; one | 6.3 MB |
|---|---|---|
| 3,584 feeders, 450 stagers | 18.9; 18.9 | 51.8; 51.8 |
| 1,024 and 128 | 26.9; 26.9 | 56.5; 57.5 |

A stager still has 20 places for feeders, and a feeder at most `feeder_links` active links. The most in those counts was six. Dials under TLS were not timed.
