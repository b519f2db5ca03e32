# Bug 509: accumulation by a callback dropped batches

**How it showed.** With Lightning's `GradientAccumulationScheduler`, three batches in four were skipped.

**Who found it.** Independent review and testing.

**Cause.** The setting was checked only as the fit was set up.

**Fix.** The callback's plan is checked then too, and the setting at every batch.

**Cost.** None.

**Test.** `test_lightning_refuses_a_callback_that_cannot_work_before_it_joins` in `tests/system/test_script_takes_effect.py`, and `test_lightning_refuses_what_a_hook_changes_during_the_fit` in `tests/system/test_script_takes_effect.py`.
