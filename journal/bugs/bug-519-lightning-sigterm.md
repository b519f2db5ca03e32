# Bug 519: SIGTERM ended Lightning's training with exit 0

**How it showed.** A trainer that got SIGTERM was not restarted, and the rest of the stream was dropped.

**Who found it.** A tester from outside.

**Cause.** Lightning turns the signal into an exit with no code, which looks like an end that was meant.

**Fix.** The strategy gives that exit the code 143.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_its_own_checkpoint_after_sigterm_and_exports_its_scheduler` in `tests/system/test_script_takes_effect.py`.
