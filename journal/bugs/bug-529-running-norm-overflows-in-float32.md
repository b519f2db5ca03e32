# Bug 529: `model.float()` made `RunningNorm` overflow

**How it showed.** With inputs above about 1e19 its variance was not finite.

**Who found it.** A tester from outside.

**Cause.** The conversion made its buffers float32, which cannot hold their squares.

**Fix.** As for [bug 525](bug-525-running-norm-in-bfloat16.md).

**Cost.** As there.

**Test.** `test_running_statistics_keep_their_precision_in_a_converted_model` in `tests/trainer/test_habits.py`.
