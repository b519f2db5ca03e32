# A weight that changed its sign was called diverging

**How it showed.** SGD followed a law from y = x to y = -x, and hundreds of sound versions got the verdict.

**Who found it.** The project's own documents.

**Cause.** A size near 0 became the base of a surge. We took that for the only cause, and mending it did not clear the bug's script: the model had begun half trained, so the new law's loss also passed the ceiling.

**Fix.** Weights may come back to 1.5 times the largest size that they have had. And while they are within 5% of that size or below, the loss's ceiling is three times as high.
On the 400 runs from seed 5000 no count changes: 93 of 101 divergences are found in time, with no false alarm in 189 sound runs.

**What is left.** One of those 189 still gets the verdict if it is watched only from version 150.

**Test.** `test_a_weight_that_changes_its_sign_has_not_surged` in `tests/watch/test_diverging.py`.
