# What a version costs a stager

**Problem.** [Among 448 machines](where-the-time-goes.md) a version of 1 M parameters took 2.3 times the limit, and used 0.8 s of each machine's processors.
We had blamed stolen time and the sum. But a machine received 31 MB a version, of which the gradient is 8. Most of the rest was samples, one to a message and over two hops, and they were read in mid-sum.

## The measure

`python -m benchmarks version` runs `full-1m.toml` on 30 real stagers and 120 feeders, with the rows, slices and heartbeats of 448. So a stager has the row-mates and messages that it has there, and a shorter column.
It gives a stager's processor time for a version, and its *tail*: the part from its own whole gradient until the decided mean. The *flood* is from 4 to 22 s, and has the backlog of the first four steps.

The races below ran on ten cores of a quiet machine. They used a forerunner of that benchmark, which forks its processes and so starts a minute sooner. The two agree: in the flood the benchmark gave 173 to 202 ms at 4689f869.
At 47755d6b it gave 166 to 205, in turn with those, so the fixes between the two cost nothing that shows.

## Each change by itself

**Measured** in the flood, three runs each, in turn. Each change was put on 47755d6b alone. Times are in ms, as the median and the range.

| | A stager | Its tail | A version | MB in | Fresh samples a trainer and second |
|---|---|---|---|---|---|
| 47755d6b | 218 (208 to 247) | 112 (92 to 128) | 1,122 (1,056 to 1,380) | 29 | 56 (42 to 62) |
| [The gate stays on](gate-stays-on.md) | 164 (150 to 168) | 56 (44 to 57) | 857 (780 to 893) | 21 | 71 (71 to 78) |
| [Larger blocks](larger-blocks.md) | 115 (111 to 122) | 40 (39 to 44) | 748 (718 to 776) | 23 | 78 (75 to 82) |
| [Slices in parts](slices-in-parts.md), with four turns of a row | 183 (156 to 196) | 78 (61 to 98) | 942 (854 to 1,056) | 28 | 65 (60 to 74) |
| One hop | 211 (210 to 225) | 116 (113 to 134) | **1,378** (1,367 to 1,497) | 20 | **46** (42 to 46) |
| Thinning in the rings | 143 (131 to 152) | 60 (52 to 69) | 853 (815 to 899) | 19 | 75 (65 to 76) |
| All, with the cheaper messages, at ba7c41c7 | 66 (60 to 70) | 20 (16 to 22) | 665 (643 to 690) | 15 | 96 (93 to 97) |

- **One hop loses by itself.** The samples' lane fell from 124 ms to 77, but the loop's own time rose from 19 to 31. We infer dials: a turn is four blocks, and without the larger blocks that is only 256 KB.
- Slices in parts took the gradients' lane from 75 ms to 36. In the flood the samples took most of what that freed.
- A batch had 62 to 64 fresh samples of 64 before, and 62.5 to 63.8 with all. With the larger blocks alone it had 56 to 60.
- The share of gradients that counted was 0.95 to 1 before, and 0.99 to 1 with all.

## What must not get slower

**Measured** on a quiet machine, 4689f869 in turn with 466c4ed5, three runs each. In the last run of 466c4ed5 the host took cores away.

| | 4689f869 | 466c4ed5 |
|---|---|---|
| `step --only general_25m`, a version, ms | 618, 604, 602 | 605, 608, 607 |
| `weather --only thin --seconds 20`, the share | 0.682, 0.687, 0.683 | 0.683, 0.684, 0.669 |
| A trainer's ms a version with four tensors | 12.3, 11.6, 12.2 | 12.2, 13.9, 12.7 |
| With [600 tensors](many-tensors.md), beyond a plain loop's | 79, 82, 74 | 25, 34, 30 |

So 600 tensors cost **0.38** of what they did (0.31 to 0.41), which misses the target of 0.25. On the busy machine where that change was made, two of three runs had met it.

## Against the release

**Measured** on a quiet machine, 4689f869 in turn with 99492bfb, three runs each. The host took cores away in the first run of 4689f869.

| ms a version | 4689f869 | 99492bfb | Medians' ratio | Target |
|---|---|---|---|---|
| A stager, in the flood | 623, 178, 206 | 90, 70, 72 | **0.35** | 0.3 |
| A stager, steady | 161, 130, 154 | 69, 73, 69 | **0.45** | 0.35 |
| Its tail, steady | 78, 49, 59 | 21, 22, 20 | 0.35 | 15 ms |
| A version, steady | 951, 799, 846 | 667, 690, 666 | 0.79 | |
| MB in, steady | 16.0, 17.0, 17.2 | 12.6, 12.8, 12.6 | 0.74 | 13 MB |

Both ratios miss. The [urgent blocks](bugs/bug-2149-shut-gate-drops-a-burst.md) came after this race, and have been timed only on a busy machine.

**What stands in the way.** Steady, a metered stager spends 43 ms on gradients, 14 on samples, 12 in the loop and its ticks, 7 on control and 5 on dials and its trainer. Metering adds about 12 to their sum.
So the gradients are now half of it. They take 201 messages, since [145 made the mean later on capped links](slices-in-parts.md), and their time is spread evenly over the interpreter, with no hot spot. What is left to try is a native loop for a round's slices.

## Wrong guesses

- That a cheaper stager makes a version shorter on machines. With little stolen time it did not, in calm: see [the runs on machines](shorter-versions-on-machines.md).
- That the gate's age rule guarded only light loads in small rings. It also guarded a burst, which lost a quarter of its samples until feeders said when they are short of room.
