# 7109: a buffer that is a view of a weight is called not reproducible

**Found** by independent testing, with one trainer, stock Adam and over 2 MB of weights.

**Cause.** A lone trainer repeats each step from its copy, and leaves in place the large tensors whose repeat gives the same hash. But it put the small buffer back, and so part of the weight beneath it, which was then never stepped again.

**Fix.** Nothing is left in place if any two of the copied tensors overlap.

**Cost.** Such a model takes the slower repeat. Others pay one sort of their tensors' addresses for each repeat.

**Test.** `tests/trainer/test_repeating_step.py`.
