# Keeping trainers busy when the simulation is slow

A batch was dealt only when fresh samples were waiting for half of it. With a slow simulation trainers stood idle, and a
model got too few steps to converge, though its samples were all in the reservoirs.

## The limit on reuse

| Option | Why not, or why |
|---|---|
| No limit | A simulation that hangs overnight leaves a model that has memorised its reservoirs. |
| Retire each sample after so many replays | The oldest retire first, so the reservoir stops being a uniform draw from the whole run, which is its purpose. |
| A ratio of replays to fresh samples over the run, as in Reverb's `SampleToInsertRatio` | An hour of overload would save up for thousands of passes over a small reservoir. |
| **That ratio, with the savings capped at as many passes over the reservoir** | Chosen: `stager/samples/batching.py`. One number says both. |

A fifth of the load needs 9 replays for each fresh sample, and trainers that idle 92% of the time need 24. The default of 32 covers both.
It was not tuned against overfitting. Replays are charged when they are dealt, and not when they are used, or a loop that skips every batch would spin for ever.

## When to fill a batch

A trainer asks for its next batch while it computes, long before it needs one. These are fresh samples used in 30 simulated seconds by three
trainers with batches of 0.1 s, under 3x overload, with buffers so small that they run dry before each step (`tests/simulator/test_replay.py`):

| Step, buffer | No filling | Fill when asked | **Fill when the trainer would idle** | The same, but first wait for one batch's time |
|---|---|---|---|---|
| 0.15 s, 5 KB | 2,527 | 1,845 | 2,585 | 2,523 |
| 0.3 s, 10 KB | 2,772 | 1,799 | 2,807 | 2,746 |
| 0.5 s, 20 KB | 3,028 | 2,597 | 2,999 | 3,010 |
| 2 s, 50 KB | 1,704 | 1,608 | 1,704 | 1,681 |
| 2 s, 20 KB | 818 | 649 | 747 | 746 |

**A wrong guess.** We first built the last column: a stager that had lately seen samples shed would wait before it filled, in case a burst was near.
It gained nothing, and was removed. **A cost remains** in the last row, 9%. There a buffer holds about four batches and a step a hundred, and an idle
trainer saves one more batch from each burst than a busy one can. The verdict names the buffers in such a run.

## The end of the stream

At first nothing was filled in a plain drain, since rounds of replays would outrun the slow trainers that hold the last fresh samples. But the last versions
then came from one stalled trainer each, at a high learning rate, and `learning`'s slow run ended at 1.31 of the offline loss. So a stager now goes on filling
for 24 versions after its last fresh sample, and [since then](bugs/bug-822-easy-regions-lag.md) after anybody's. The same seed then gave 1.136, against a target of 1.15 (one run each). A loop that fetches ahead is told `Exhausted` after that.

Training on is the last part of `draining`, and not a phase of its own, so nothing that reads the ledger had to change. It is counted from the end of the
drain, and its start is in the keeper's durable state. Batches are filled during such a drain too, or a loop that fetches ahead would be told that the stream is over.
The deadline of a plain `stop` holds against the settings. A `stop` that itself asks to train on has that deadline only for the drain.

## Results

With a fifth of the load, trainers in the simulator compute for 0.925 of the time, against 0.20 with `max_replays = 0`.

**`starved_busy_share` misses its target of 0.8. Its first run gave 0.51**, over 30 s. Other work took 828 of the machine's 960 core-seconds
in that window, at a load of about 100 on 32 cores. The time did not go in waiting for batches, which took 18 ms on average and 1 ms at the median, against 299 ms of computing.
It went in `step`, 270 ms on average. Every sample was used, 99% of them within 1.4 steps, and 80% of what was trained on was replayed.
On a quiet machine it is **0.703**, about the same as the share of goodput under overload. So trainers no longer wait for samples, but for each other: the slowest of 16 gradients with
10% of noise is about 18% late, and then comes the exchange.

We tried cutting batches more tightly to the common time. On two machines of 8 cores, one run each, the share was 0.626 and 0.549 as it stands, 0.620 and 0.560 with a tolerance of
2% in place of 10, and 0.614 and 0.537 with the target time also nearer the fastest trainer's. That is no gain, so it was not kept. No prediction can remove the noise.
