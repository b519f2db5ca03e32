# Bug 518: Lightning's rate finder trained the run

**How it showed.** The finder's trial steps, at rates of up to 1, were committed as versions.

**Who found it.** A tester from outside.

**Cause.** It was not refused.

**Fix.** `LearningRateFinder` and `BatchSizeFinder` are refused before the trainer joins.

**Cost.** None.

**Test.** `test_lightning_refuses_a_callback_that_cannot_work_before_it_joins` in `tests/system/test_script_takes_effect.py`.
