# Bug 5025: a retrain that froze one layer began every layer's average again

**How it showed.** The average was 270.5 for 143.

**Who found it.** Independent testing.

**Cause.** A checkpoint's average was taken only if it was of exactly the same weights.

**Fix.** Each weight keeps its own mean, by name. One that had none was frozen, so its mean is its value.

**Cost.** None.

**Test.** `test_the_average_outlasts_a_layer_that_is_frozen_or_unfrozen`.
