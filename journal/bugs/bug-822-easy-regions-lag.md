# Bug 822: the held-out loss in the easier regions is well above that of offline training (K29; open)

**How it showed.** In the learning benchmark the hardest region's loss is within 7% of offline training's. In the easy regions, whose loss is a fiftieth of that, it is 1.6 to 1.8 times as high.

**Who found it.** The project's own developers.

**Cause.** Probably that half of each batch comes from one moment of the run. [A perfect online sampler](../learning.md#wrong-guesses) with the same share of replays does as badly, so it is not the mixing among nodes.

**Fix.** None was tried. Less replay is far worse, and offline training's mix needs the whole stream to be stored first.

**Measured again** with [weighted replays](../replay-weights.md), on four busy cores: 1.26 and 1.42 for seeds 0 and 1, and 1.08 for seed 0 with the schedule's last quarter after the stream
(`trained_on_largest_region_ratio`). The targets are 1.45 and 1.25. But rounds were slow there, so the stalling trainers missed only 35 to 41% of them in place of 75%, batches had 460 samples in place of 352,
and the plain runs ended 300 rounds before their schedule. So this does not show that anything was fixed, and the bug stays open until a quiet machine has repeated it.

**Test.** `tests/known/training/easy_regions_lag_behind_offline_training.py`, which is expected to fail.
