# Bug 516: Lightning trained past `max_steps`

**How it showed.** A trainer that caught up at `max_steps` took one more step, at which `OneCycleLR` crashed for good.

**Who found it.** Independent review and testing.

**Cause.** Lightning looks at `max_steps` before it fetches a batch, and the version moves during that fetch.

**Fix.** The step looks again, and returns the batch unused. `estimated_stepping_batches` is now refused with `limit_train_batches` too.

**Cost.** One forward and backward pass for nothing.

**Test.** `test_lightning_stops_at_max_steps_and_at_the_end_whatever_min_steps_says` in `tests/system/test_script_takes_effect.py`.
