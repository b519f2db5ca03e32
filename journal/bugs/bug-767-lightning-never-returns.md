# Bug 767: a Lightning fit never returned, if the module assigned `should_stop`

**How it showed.** With no fault, all three trainers of the outside check's seed 110 still ran 40 s after the close. Their module had `self.trainer.should_stop = told_to_leave` in each step.

**Cause.** The strategy ends a fit by setting `should_stop` when the stream runs out. Lightning fetches a batch ahead, so one more step follows, and that one set it back.
With `max_epochs=-1`, empty epochs followed for ever.

**Fix.** If the stream is over and `should_stop` has been overwritten, the next epoch does not begin. Setting the flag again at the end of the epoch would not do, since the module's hooks run after ours.

**Test.** `test_a_fit_returns_at_the_streams_end_though_the_module_keeps_assigning_should_stop` in `tests/system/test_frameworks_as_alone.py`.
