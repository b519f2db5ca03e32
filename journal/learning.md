# Does it learn?

Dropping two samples in three, and closing rounds without stragglers, is acceptable only if the model does not suffer.
`python -m benchmarks learning` checks that on the real system, with the turbulence example.

## What was known

Measured before the design, with 32 simulated trainers (held-out error x1000, all / worst region): offline and shuffled
16.5 / 50.6; online 17.2 / 51.8; with no replay 30.9 / 73.7; 3x overload with random drops 17.9 / 53.4, but with the newest
dropped in rank order 51 / 141; shards tied to space whose edge misses every round 23.2 / 75.0, against 17.5 / 52.4 when
shuffled. Hence the lottery, the shuffle and the reservoir.

## How the benchmark is set up

- **The overload is held at 3 by feedback.** What trainers take depends on the machine and on what else it runs: the
  demo, which keeps a fixed pace, reached 3.05 when pinned to two cores, and from 3.7 to 7.5 in shorter runs on a busy machine. So here the ranks
  offer three times the room that applied batches had for fresh samples, and the ledger's offered over used is reported.
  The unseen buffers hold under 1% of the stream.
- **Offline is given the advantage.** It has as many steps and the same schedule, but all eight trainers' batches in every
  step, all of samples that it has not seen. Online averaged 352 of those 512, half of them replayed.
- **Held-out data** is a strip of the same plasma that no rank puts, at 36 times over the whole run, in four radial
  regions. The loss is the potential's; the particles' head trains alongside, but its error is mostly sampling noise.
- **The control runs in one process**, since the system cannot be told to misbehave. It draws its batches from radial
  shards of the first third of each step, with the outermost trainers stalling as often as the online ones did.

## Results

Three seeds, on a shared 32-core machine that was busy; 176 s in all.

| Seed | Overload | Rounds missed by those that stall | Edge's loss x1000: online, offline | Worst-region ratio | Control | Largest ratio of any region |
|---|---|---|---|---|---|---|
| 0 | 2.96 | 74% | 54.9, 51.5 | 1.066 | 15.4 | 1.82 |
| 1 | 2.97 | 78% | 57.8, 54.2 | 1.065 | 15.4 | 1.78 |
| 2 | 2.96 | 76% | 58.5, 55.7 | 1.049 | 14.3 | 1.71 |

With 600 steps in place of 450, seed 0 gave 1.038, and 1.60 in the last column.

## Wrong guesses

**We first meant to judge the largest ratio of any region**, as the stricter test. Before the system ran, we tried that
on a perfect online sampler in one process (600 steps; ratios to offline, over three seeds):

| | Core | Middle | Pedestal | Edge |
|---|---|---|---|---|
| Offline's loss x1000 | 0.9-1.0 | 0.7-0.8 | 8.5-8.8 | 50-55 |
| Offline, shuffled another way | 1.01-1.03 | 1.01 | 0.99-1.00 | 0.99-1.00 |
| Online, perfectly mixed, half replayed | 1.36-1.44 | 1.52-1.59 | 1.18-1.24 | 1.02-1.03 |
| The same with no replay | 3.6-3.8 | 5.3-5.8 | 3.8-4.2 | 1.42-1.49 |
| Shards tied to space, each keeping its own first third | 0.87-0.94 | 1.13-1.21 | 1.17-1.22 | 1.18-1.20 |
| The control | 0.62-0.67 | 2.9-3.0 | 19-20 | 14-15 |

Even perfect mixing is half as bad again in the easy regions, where the loss is a fiftieth of the edge's. The likely
cause is that half of each batch comes from one moment of the run. That cost is real, and the benchmark prints it as
`largest_region_ratio`; but it judges the worst region's loss, as the earlier measurements did. The real system matched the
perfect sampler at 600 steps (1.60 and 1.04, against 1.59 and 1.03 for that seed).

**Tied shards alone are a weak control.** When each shard keeps its own first third, every region is still seen, and
the edge is only 1.2 times worse: past the limit of 1.15, but short of the 1.3 asked of a control. The one that we use
never sees the edge, so it shows that the check can fail, not how fine it is. The row with no replay shows more of that.

## A slow simulation

The benchmark's second run offers a fifth of what the trainers could take: 30 steps for about 2,000 rounds, with the same stalls and the default
[limit on reuse](slow-simulations.md), and no training on. Offline gets the same samples, shuffled anew for each epoch, with all eight batches in every round.
It has as many rounds as the trainers had time for, so trainers that idle cannot shorten it.

Before the system ran, a perfect online sampler in one process, with batches of 416, gave these ratios to offline over three seeds:

| | Worst region | Largest of any region |
|---|---|---|
| Batches filled from the reservoir | 1.045, 1.028, 1.032 | 1.75, 1.66, 1.72 |
| Trainers wait for fresh samples | 1.34, 1.40, 1.31 | 3.96, 5.65, 4.69 |

So the limit of 1.15 can be met, and is not met without replay.

**The real system missed it in its one run so far: 1.31** (seed 0, at a load of about 90 on 32 cores). It had 1,701 rounds, a load of 0.205, and used every sample.
The overloaded run just before gave 1.149, with 15 for the control. Rounds were slow, so a stall missed fewer of them, batches were fuller,
and the stream ended 300 rounds before the schedule did. We traced that with the sampler in one process (the edge's loss x1000; offline has 51.7):

| | |
|---|---|
| The real run | 67.6 |
| The sampler, ending near round 1,700 | 53.8 |
| The same, and then 12 rounds of one trainer's batch alone | 65.1 |
| Those 12 rounds after a finished schedule | 54.3 |
| Those 12 rounds near round 1,700, and then 299 of training on | 52.6 |

Our first guess, that the unfinished schedule was enough, was wrong. The likely cause is the drain's tail: only the trainers that stalled still have samples,
so the last updates come from small batches, while the learning rate is still high. The real run's tail was not inspected.
Two remedies are open: `train_on_versions`, as in the last row, and filling batches during a plain drain too. Neither has been run in this benchmark.
