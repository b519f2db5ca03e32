# Bug 525: `RunningNorm` stopped learning in bfloat16

**How it showed.** Under `precision="bf16-true"` its mean stuck near 8, where the true one was 11.

**Who found it.** A tester from outside.

**Cause.** `module.to(dtype)` converted its float64 buffers. In bfloat16 the count stops at 256 batches, and small changes of the mean are rounded away.

**Fix.** A conversion moves the statistics to the new device, and leaves them in float64. In a model of half precision the output has that precision, so the next layer accepts it.

**Cost.** A run whose statistics were saved in a narrower type has another structure, and its resume is refused as that of another model. Export its weights and start a new run from them.

**Test.** `test_running_statistics_keep_their_precision_in_a_converted_model` in `tests/trainer/test_habits.py`.
