# Bug 515: a Lightning run exported another scheduler's state

**How it showed.** The exported `scheduler` loaded without an error, and was at the wrong step.

**Who found it.** Independent review and testing.

**Cause.** Lightning's schedulers are saved as one, and that wrapper's state was exported.

**Fix.** The export has the scheduler's own state, or a list if there are several.

**Cost.** None.

**Test.** `test_lightning_goes_on_from_its_own_checkpoint_after_sigterm_and_exports_its_scheduler` in `tests/system/test_script_takes_effect.py`.
