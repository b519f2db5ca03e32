# Bug 822: the held-out loss in the easier regions is well above that of offline training (K29; open)

**How it showed.** In the learning benchmark the hardest region's loss is within 7% of offline training's. In the easy regions, whose loss is a fiftieth of that, it is 1.6 to 1.8 times as high.

**Who found it.** The project's own developers.

**Cause.** Probably that half of each batch comes from one moment of the run. [A perfect online sampler](../learning.md#wrong-guesses) with the same share of replays does as badly, so it is not the mixing among nodes.

**A second cause, now fixed.** On a quiet machine a run ended with up to 44 versions from one trainer. It had stalled with the last fresh samples, while the others used up their 24 versions of replays.
Six runs gave 1.39, 1.45, 1.50, 1.77, 1.91 and 1.54, with about 0, 4, 8, 20, 24 and 44 such versions; three were of 674994e. Those 24 now count from anybody's last fresh sample
(`tests/simulator/test_replay.py`).

**Fix.** None for the first cause. The excess is nearly all in the run's first third. These were tried on the perfect sampler, with seed 0, and none meets 1.45:

| As it is | Replays favour the old; strongly | Replays favour the new | Three quarters replayed | Fresh samples spread over 30 steps | 24 last versions of replays; 100 |
|---|---|---|---|---|---|
| 1.52 | 1.50; 1.56 | 1.61 | 1.49 | 1.55 | 1.58; 1.49 |

With 1,850 rounds of the schedule's 2,000, as a real run has, that sampler gives 1.42, and 1.34 if the last 24 are replays.

**Measured again** with [weighted replays](../replay-weights.md), on four busy cores: 1.26 and 1.42 for seeds 0 and 1, and 1.08 for seed 0 with the schedule's last quarter after the stream
(`trained_on_largest_region_ratio`). The targets are 1.45 and 1.25. But rounds were slow there, so the stalling trainers missed only 35 to 41% of them in place of 75%, batches had 460 samples in place of 352,
and the plain runs ended 300 rounds before their schedule. So this does not show that anything was fixed.

**On 16 quiet cores,** at 814f7303, `largest_region_ratio` was 1.453, 1.287 and 1.473 for seeds 0 to 2, and the hardest region's ratio 1.02 to 1.03. The stalling trainers missed 67 to 72% of the rounds.
That is what a perfect sampler gives, so the second cause is gone and the first is all that is left. The median just misses 1.45. After training on, seed 0 gave 1.40, which misses 1.25.

**So the bug stays open.** Its test allows 1.15, which none of these runs is near. It does pass now and then, presumably on a busy machine, where batches are fuller and the schedule is cut short, as above.

**Test.** `tests/known/training/easy_regions_lag_behind_offline_training.py`, which is expected to fail.
