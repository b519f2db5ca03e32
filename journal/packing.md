# Packing ragged batches, and ending a batch by the clock

## The problem

With a heavy tail of sizes, trainers waited for each other for 0.12 of their time in [`heavy`](mid-size-cases.md), where the noise in compute explains about half of that. A loop that
asks for a number of samples, with no `max_bytes`, did far worse. The simulator's trace of each batch showed three causes.

1. **Batches were cut, but never filled.** One that was light stayed light.
2. **One sample in 900 is longer than a batch.** With 256 samples in a round, every fourth round waited for one.
3. **Each stager guessed the mean size for itself,** about 8% off on paper, and the leader's time follows the highest guesses.

## The design

- **A pool.** A stager draws as fairly as before. It takes the oldest samples that the count allows, and swaps them for others until the bytes are right. It draws more only while the batch
  is not full, up to three batches. A sample that has been passed over six times is swapped out no more. Everything that is drawn is served, so only the order changes.
- **One mean.** The leader averages the stagers' means, of 64 at most.
- **Long rounds.** A long sample waits until half of the trainers would have one, or for 24 batches. No thinning takes it meanwhile.
- **It is on only where it pays:** where the spread of sizes would spread the batches' times by more than a round waits anyway. Samples of one size, and a cost that follows the count, take the old path.

**Why half, and not all.** A version is a mean over its samples. A round in which every trainer had one long sample would give each of those 32 times the weight that it has in any other round.
That is a bias by size which no count of samples shows. With half, it is about twice. Not built for that reason, though on paper it saves 2% more.

## The race

`python -m tests.simulator.workloads heavy --set seconds=90 training.by_count=true`, with 150 ms for an update. Each figure is the mean of three seeds.

| By count | Share | Waiting for others | A batch's bytes, over 32 mean samples' | A replay's size, over the mean | p99 wait, steps |
|---|---|---|---|---|---|
| Before | 0.499 | 0.220 | 0.89 | 1.00 | 6.5 |
| Packed to the mean; a pool of 4, due after 8 | 0.575 | 0.140 | 0.99 | 1.05 | 9.0 |
| To 0.92 of the mean | 0.573 | 0.127 | 0.93 | 0.98 | 7.2 |
| To 0.85 | 0.572 | 0.122 | 0.87 | 0.93 | 6.4 |
| To 0.92; a pool of 2.5, due after 4 | 0.576 | 0.137 | 0.93 | 0.99 | 7.3 |

The share hardly depends on these. The choice, 0.93 with a pool of 3 and 6 batches, is for the mix and the waits. A pool that is asked for the full mean runs out of large samples and clogs with small ones.
A little less, and it runs short of small ones, which only makes a batch of fewer samples in the same time.

The first form of the packer, which aimed at the full mean, was also raced on the frozen workloads, with 20 ms for an update and three seeds.

| Case | Share: before; packed | Waiting for others | p99 wait, steps |
|---|---|---|---|
| `heavy` | 0.769; 0.781 | 0.152; 0.132 | 5.2; 5.7 |
| `calm` | 0.743; 0.747 | 0.168; 0.154 | 2.1; 2.0 |
| `heavy`, by count | 0.665; 0.717 | 0.247; 0.177 | 5.2; 7.5 |

**All of these are from the simulator.** `heavy` was not timed with real processes, and no held-out loss was measured.

**The roofline.** With a spread of 0.1 the last of 8 equal batches takes 1.145 times the mean. After packing, nearly all batches in `heavy` are within 3% of full, so that noise is what is left of the wait.

**The mix.** In 24 runs of 1,500 batches from one real buffer, samples of over 8 times the mean had 0.99 of their share of the fresh ones, and 0.97 of the replays. Those longer than a batch had 1.01 and 0.86,
with an error of about 0.06: they reach the reservoir late, and no long round ever came in those runs.

## Ending by the clock

`accumulate` could already stop at a time that the loop names, which pays only with [larger batches](accumulating.md). Now each batch comes with the time at which the others would begin to wait,
and a late loop stops then. The batch is no larger than was asked for, and what was not computed goes back, as before.

The time is 1.05 times the longer of the round's and of this batch's own. It must be above 1: a stager sees only times that were cut off, so with 1 a run could never learn that all batches have become slower.

Four trainers had batches of 64 in parts of 16, half a second of sleep for each, and a spread of 0.3 between batches. Two runs of 40 s each, side by side on four busy cores.

| | Share of capacity | Samples in a batch | Versions | Missed |
|---|---|---|---|---|
| Whole, with `seconds=math.inf` | 0.673, 0.648 | 62, 63 | 58, 58 | 9, 3 |
| By the clock | **0.838, 0.796** | 56, 58 | 77, 71 | 0, 2 |

There are more versions and more samples in the same time, so the loss should be no worse. It was not measured. The frozen cases do not compute in parts, and gain nothing from this.

A packed batch is [not ended so](bugs/clock-cut-off-packed-batches-small-samples.md).

**Held-out loss, measured later.** Three trainers fitted a small network for 30 s, old and new code side by side on crowded cores, with three seeds. They made only about 120 versions, so this would show only a large harm.

| Mean of the last 5 s | Before | Now |
|---|---|---|
| Ragged, in a plain loop | 1.48, 1.47, 1.41 | 1.51, 1.47, 1.34 |
| Of one size, with `accumulate` | 1.55, 1.36, 1.43 | 1.53, 1.40, 1.37 |
| Ragged, with `accumulate` | 1.42, 1.55, 1.34 | 1.37, 1.50, 1.42 |

## Wrong guesses

- **That `heavy` had much to gain.** Its limit in bytes had already made most batches nearly full. The large gain is for batches by count, which no frozen case has.
- **That a long replay which is drawn again while it waits should be dropped, as others are.** It then gets too few turns from a young reservoir. It is now served twice, in different batches.
- **That the first draws tell the mean.** A joiner then took its half batches for whole ones, and was cut. The mean now starts from what waits in the buffer.
