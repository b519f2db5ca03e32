# With a step hook, a -inf that Adam makes in float16 is committed

**Found** by testing the fix of [5108](bug-5108-minus-infinity-beside-a-hook.md). At a rate of 0.001, a gradient of 0.0001 took a weight to -inf. It was committed, 952 of 960 samples were dropped as `non_finite`, and the run exited with 0.

**Cause.** Adam's step was not watched at a small rate, since it divides by the gradient's size. But in float16 both that gradient's square and `eps` are 0.

**Fix.** It is also watched if a weight is in float16, `eps` is 0, or the second moment fades faster than the square of the first.

**Cost.** Those pay two passes over the weights in each step, and only with a hook or a wrapper.

**Test.** `test_adam_that_divides_by_next_to_nothing_has_overflowed_at_any_rate`, in `tests/trainer/test_overflow.py`.
