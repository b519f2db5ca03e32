# Bug 5016: a retrain that added an average threw the moments and the schedule away

**How it showed.** The new script had the same Adam and scheduler, and added `ema_decay` or froze a layer. The rate leapt from 0.0005 back to 0.1, and the command reported success.

**Who found it.** Independent testing.

**Cause.** A checkpoint had one digest for its model, its optimizer's kind and groups, what was frozen, and whether it had an average. Any other digest was taken for another kind of optimizer.

**Fix.** A checkpoint names its optimizer's kind, and the weights in each group. With the same kind, the schedule goes on and the moments go to their weights by name, in those weights' dtypes. The average goes on if it is of the same weights. Another number of groups is refused.
For a checkpoint of format 6 the few likely digests are tried. If none is its own, and its settings are of the same kind, it is refused.

**Cost.** A checkpoint has the part `optimized`, which is in no digest.

**Test.** `test_the_same_kind_of_optimizer_goes_on_with_its_moments_and_schedule` in `tests/trainer/test_sources.py`.
