# Bug 537: a scheduler that was registered with Accelerate resumed at the first rate

**How it showed.** A script called `register_for_checkpointing(scheduler)`, and loaded the run's own state on a resume. The rate went back to its first value.

**Who found it.** Independent review and testing.

**Cause.** The run's own state is kept out of the prepared optimizer and scheduler, but `load_state` then loaded the real scheduler as a registered object.
A fresh optimizer beside an advanced schedule was taken for another script's settings.

**Fix.** If the state is the run's own, `load_state` ends by undoing whatever registered objects did to the real optimizer and scheduler. That covers an object that only holds them, and states that were saved before this fix.

**Cost.** With registered objects, `load_state` makes one copy on the host of the state with which the run began.

**Test.** `test_accelerate_goes_on_from_its_own_state_with_a_registered_scheduler` in `tests/system/test_script_changes_last.py`.

**Tried by a second tester.** It held with two trainers, one of them killed and started again, and then a resume: with a registered `SequentialLR`, and with a prepared `LambdaLR` registered, each beside a counter.
The rate was right at each of about 2,000 versions.
