# Bug 721: Lightning's `min_steps` spun for ever

**How it showed.** If the stream ended before `min_steps`, `fit` went through empty epochs without end.

**Who found it.** Independent review and testing.

**Cause.** Lightning ignores `should_stop` until `min_steps` and `min_epochs` are met.

**Fix.** Both are lifted when the stream ends.

**Cost.** None.

**Test.** `test_lightning_stops_at_max_steps_and_at_the_end_whatever_min_steps_says` in `tests/system/test_script_takes_effect.py`.
