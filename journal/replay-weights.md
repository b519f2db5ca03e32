# Replays that make up for a burst

**Problem.** Under overload every step gets about the same time of the trainers, so in [`burst`](uneven.md) three steps of five times the size had 0.34 of their share of the batches
([bug 818](bugs/bug-818-burst-under-overload.md)). The fresh half cannot be put right without long waits. The replayed half can.

## Options

| Option | |
|---|---|
| Replay each sample in proportion to `1 / chance` | While the load is in doubt every used sample has a chance of 1, and a few later ones stand for all the rest. The burst comes in that time, so this would do nothing. Not built. |
| Replay each stretch of time in proportion to what it offered | Worked out on paper as 0.74: the fresh half is still short, and so are all batches before the burst. |
| The same, and make up for the fresh half, fading as the root of the run's length | 0.86 in the simulator, and 0.835 in `burst` |
| **The same, 2.5 times as strongly, fading as the length** | Chosen: see below |
| Count each stretch's uses, and steer them to its share | It would also undo the many replays that any early step gets, by replaying only the newest. Not built. |

A stager tallies, for each second of puts, how many samples its arrivals stand for, and how many it kept. A backlog that is in doubt counts as not kept.
There are at most 512 stretches: those of the most like weight are merged, so a burst of 6 s is still told apart after 20,000.

**Drawing.** The reservoir keeps a uniform draw as before, and only the draws from it are weighted. To accept or refuse whole blocks would favour small ones when few are left.
So each block lends the circle a part of its samples, from a random one on.

**A loss that is weighted by `1 / chance`** would now correct twice. So a replayed sample's chance is multiplied by its weight.

In `burst` the share went from 0.34 to **0.967 and 0.971** (two runs, on four shared cores). The fresh samples are as before.
With four ranks and a small reservoir, which it was not tuned to, a burst at second 50 of 150 had 1.04 and 0.95, and one at second 38 of 100 had **0.81**.

**Held-out loss.** A small network learnt from the real buffer, for 80 steps, of which 6 were a burst with a function of its own. The held-out samples are in proportion to what was offered.
Each figure is the mean of three seeds, with uniform replays and then with weighted ones. No real model was tried.

| The burst | All | In the burst | Outside it |
|---|---|---|---|
| 5x, at step 10 | 0.030, 0.019 | 0.082, 0.032 | 0.009, 0.014 |
| 5x, at step 50 | 0.046, 0.027 | 0.131, 0.049 | 0.011, 0.018 |
| 5x, at step 10, with noisy targets | 0.070, 0.046 | 0.170, 0.063 | 0.030, 0.039 |
| 30x, likewise | 0.129, 0.070 | 0.170, 0.062 | 0.030, 0.089 |

**Cost.** The burst's few samples are replayed often: in `burst`, 0.32 of the replays were distinct. A burst in a run's last moments cannot be made up for.
The weights are each stager's own, and are not saved or copied: what a stager inherits weighs 1.

## Heavy ranks after churn

After twenty losses of a stager, a rank with large blocks had 3% too little replay (`over_churn` in `tests/stager/test_whole_run.py`). It is the bias of a ratio of small counts, since that test has about 60 blocks of each era.
Nothing was changed for it.

| Twelve seeds | The heavy rank's share of what is held, over its true one |
|---|---|
| As it is | 0.967 ± 0.007 |
| Eras are shrunk by a count that does not depend on which blocks went | 0.961 ± 0.007 |
| Blocks are never sliced | 0.967 ± 0.007 |
| Four times the room and the stream: 8 MB | 0.991 ± 0.002 |

## A light load's chances fell below 1

The outside check found it on a busy machine, where a light load is in doubt for a while: replays were weighted, and their weights went into their chances, down to 0.12, though nothing was ever dropped.
The weights now enter the chances only once that stager has lost something. The price is that a loss weighted by the chances corrects twice for a backlog, until the first drop.

## With few replays, the make-up crowded out the beginning

The make-up grew with the fresh samples for each replay, so at a `replay_share` of 0.1 it was nine times as strong. Nearly all replays then went to the burst.
`python -m benchmarks learning --only-phases` has three regimes, of which the second is a burst of five times the load for a tenth of the run. Its network forgets readily, so its ratios are high.

The rules were first raced offline, on that stream and network, with no Headrace. Each figure is the held-out loss over offline training's, as the mean of three seeds.

| `replay_share` 0.1 | First | Burst | Last |
|---|---|---|---|
| As it was | 5.04 | 1.80 | 1.09 |
| No stronger than at 0.5 | 3.04 | 1.79 | 1.11 |
| **The fewer the replays, the weaker** | 2.39 | 2.12 | 1.08 |
| No make-up: in proportion to what was offered | 2.16 | 2.15 | 1.04 |
| No weights at all | 1.88 | 3.25 | 1.09 |
| No make-up, and the burst gets its share of fresh samples afterwards | 1.91 | 1.13 | 1.69 |
| No make-up, and the last tenth of the versions are replays alone | 1.46 | 1.64 | 1.17 |
| The chosen rule, and that close | 1.37 | 1.54 | 1.18 |
| No make-up, and few replays of the latest three tenths of the run | 2.08 | 2.21 | 1.13 |
| No make-up, and replays have half of each batch's weight | 1.32 | 1.63 | 1.47 |

At 0.25 the worst regime had 2.75 as it was, 1.64 with the chosen rule and 1.79 with no make-up. At 0.5 the rule changes nothing, and there the make-up helps the burst: 1.21 against 1.40.

Real runs, of three seeds on busy cores, agree with that. `worst_phase_ratio` is the median of the worst regimes, and fell from **3.63 to 1.96**.

| | First | Burst | Last |
|---|---|---|---|
| As it was | 3.63, 3.04, 5.55 | 1.67, 1.63, 1.94 | 1.16, 1.12, 1.15 |
| Now | 1.96, 1.80, 2.62 | 1.90, 1.96, 2.04 | 1.00, 1.03, 1.18 |

**The target of 1.1 is missed by far.** A burst that is given its fresh samples later only takes them from the last regime, and leaves the first as it was, so [that](bugs/bug-818-burst-under-overload.md) was again not built.
The best of the rest is a close on replays alone, which `train_on_versions` gives. Weights by sample would need a change to every loss.
