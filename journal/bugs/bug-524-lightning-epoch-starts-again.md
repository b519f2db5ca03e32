# Bug 524: a schedule by `current_epoch` started again on a resume

**How it showed.** With `scheduler.step(epoch=self.current_epoch)` in `lr_scheduler_step`, the rate went back to that of epoch 0.

**Who found it.** A tester from outside.

**Cause.** `current_epoch` was this process's own count, and the shared update read it.

**Fix.** With `limit_train_batches=N`, `current_epoch` follows the version, as `global_step` does. While a scheduler steps, both come from the saved count of its steps, so a trial and a replay see the same numbers on every trainer.

**Cost.** One more of Lightning's private counters is set. A scheduler now sees `global_step` after the step, as in Lightning alone, where it saw one less. `max_epochs` still counts this trainer's own epochs.

**Test.** `test_a_schedule_that_reads_lightnings_counters_goes_on_after_a_resume` in `tests/system/test_frameworks_as_alone.py`.

**It could go back.** Lightning adds one after N of this trainer's batches. If some had made no version, `on_train_epoch_start` saw the next epoch, and the next step the one before.
It also went back after an epoch's first batch was passed over, and at `max_epochs`. It is now set before an epoch's hooks and at the end of the fit, and a step never lowers it.
So `on_train_epoch_start` may see one number twice, and `on_version` sees the epoch of the step that made the version. Lightning does not begin its loaders again in epoch 0, so the strategy does.
Test: `test_the_epoch_never_goes_back_though_batches_are_passed_over` in `tests/system/test_frameworks_as_alone.py`.
