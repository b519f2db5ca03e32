# Bug 507: `RunningNorm` was far off for a rarer kind

**How it showed.** With a kind that some batches lack, the standard deviation was hundreds of times too large.

**Who found it.** Independent review and testing.

**Cause.** A trainer that had seen no value voted for the initial mean of 0.

**Fix.** Each trainer's change to the moments is weighted by its count of values, which pools them. The weights' sum travels in an element that the count did not need.

**Cost.** None: the vector is as long as before.

**Test.** `test_running_moments_are_of_those_trainers_that_saw_any_values` in `tests/trainer/test_like_pytorch.py`.
