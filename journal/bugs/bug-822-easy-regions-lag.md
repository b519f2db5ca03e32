# Bug 822: the held-out loss in the easier regions is well above that of offline training (K29; open)

**How it showed.** In the learning benchmark the hardest region's loss is within 7% of offline training's. In the easy regions, whose loss is a fiftieth of that, it is 1.6 to 1.8 times as high.

**Who found it.** The project's own developers.

**Cause.** Probably that half of each batch comes from one moment of the run. [A perfect online sampler](../learning.md#wrong-guesses) with the same share of replays does as badly, so it is not the mixing among nodes.

**Fix.** None was tried. Less replay is far worse, and offline training's mix needs the whole stream to be stored first.

**Test.** `tests/known/training/easy_regions_lag_behind_offline_training.py`, which is expected to fail.
