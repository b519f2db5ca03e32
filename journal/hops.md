# One hop where it mixes as well as two

**Problem.** Every block went from a feeder to some stager, which dealt it along its row. In `stream` the stagers took 1.16
of 2.82 CPU-s/GB, and a trainer node's network card carries most samples three times: in, out and in again. The second hop
does two jobs: it mixes, and it matches the flow to each trainer's appetite.

Among hundreds of feeders, [smaller steps take one hop too](one-hop.md).

## Options

- **Always two hops** (`patches/always-two-hops.patch`, against e3c7e4c).
- **Keep whatever arrives**, with the feeder's long turns. Unbiased in the end, but at 512 trainers a buffer then holds
  the output of a few dozen feeders.
- **Keep up to a credit.** A stager knows only its own intake, so in the long run it passes on as much as before. Not run.
- **Let the feeder decide** (chosen). If its step gives every stager 1 MB or more, it visits them all in each step, and
  marks the blocks *direct*. That is the whole of the mixing. If it has links enough for all (16 by default), they stay
  open and get a block each in turn. Smaller steps take two hops as before, because a dial for each stager would cost
  more than the hop. A stager keeps a direct block unless its appetite is under 0.7 of its row's mean; below that it
  deals a growing share, drawn by chance. So a stager with no trainer, or a paused one, still passes its samples on.

## On real processes

`stream --uneven --nodes 16 --batch-mb 32 --staging unseen_mb=512 feeder_links=N`: 64 ranks, two of them 8 times as heavy,
into four groups of four. One 3 s window each, on a shared 32-core Xeon with 6 or 7 cores used by others. Mix is the total
variation of a trainer's ranks from those offered, chance included: over the window for the worst trainer, and over 256 MB.

| | GB/s | CPU-s/GB (stagers') | Mix, whole | 256 MB, mean / worst | Sockets, stager / feeder |
|---|---|---|---|---|---|
| Two hops, 2 rotating links | 5.3 | 3.49 (1.66) | 0.066 | 0.107 / 0.128 | 27 / 11 |
| Direct, 2 rotating links | 7.0 | 2.74 (0.98) | 0.039 | 0.076 / 0.097 | 26 / 11 |
| **Direct, 16 links** | 7.5 | 2.46 (0.77) | 0.033 | 0.062 / 0.076 | 36 / 25 |

One hop mixes *better* here, which was not expected: the feeder takes stagers in strict turn, while dealing scatters one
feeder's blocks by chance.

## At 16 and 512 trainers, in a model

`python -m benchmarks mixing`: an eighth of the regions 8 times as heavy. Total variation by region, as mean 256 MB window /
worst window / worst trainer over 12 steps. The last figure is the bias; the others are mostly noise.

| | 8 feeders, 16 trainers | 4,096 and 512, 3x overload | The same, all kept |
|---|---|---|---|
| Keep whatever arrives | 0.146 / 0.270 / 0.175 | 0.610 / 0.821 / 0.066 | 0.661 / 0.907 / 0.048 |
| Always two hops | 0.039 / 0.061 / 0.043 | 0.228 / 0.365 / 0.012 | 0.291 / 0.560 / 0.006 |
| **Chosen** | 0.006 / 0.010 / 0.006 | 0.227 / 0.393 / 0.010 | 0.308 / 0.496 / 0.005 |

So the chosen rule is as unbiased as two hops, and about as noisy. At the target with 3x overload an average feeder has
0.95 MB for each stager, so only the heavier feeders go direct; with all kept, most do. The model has no appetites, stalls or
faults. Short windows at 512 are noisy either way, because a heavy feeder sends in runs; a larger `unseen_mb` widens them.

## What went wrong

At first a block went to whichever link had room, and the other members were dialled only when none had. The simulator,
with the 1 MB threshold scaled down, failed 2 seeds of 60: a step that fitted into the first links' windows never reached
the other stagers, and their trainers starved. Now all are dialled at once and the feeder waits for the one whose turn it
is; 200 seeds pass. The price is that a stalled stager holds up its group's blocks until its link is set aside, for 0.3 s.
