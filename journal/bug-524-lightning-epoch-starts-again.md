# Bug 524: a schedule by `current_epoch` started again on a resume

**How it showed.** With `scheduler.step(epoch=self.current_epoch)` in `lr_scheduler_step`, the rate went back to that of epoch 0.

**Who found it.** A tester from outside.

**Cause.** `current_epoch` was this process's own count, and the shared update read it.

**Fix.** With `limit_train_batches=N`, `current_epoch` follows the version, as `global_step` does. While a scheduler steps, both come from the saved count of its steps, so a trial and a replay see the same numbers on every trainer.

**Cost.** One more of Lightning's private counters is set. A scheduler now sees `global_step` after the step, as in Lightning alone, where it saw one less. `max_epochs` still counts this trainer's own epochs.

**Test.** `test_a_schedule_that_reads_lightnings_counters_goes_on_after_a_resume` in `tests/system/test_frameworks_as_alone.py`.
