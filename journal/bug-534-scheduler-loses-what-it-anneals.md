# Bug 534: a scheduler was cut off from the buffer that it annealed

**How it showed.** The buffer stayed at its first value for ever, with no word.

**Who found it.** An independent tester.

**Cause.** Loading a scheduler's state replaces its attributes by copies, and the constructor's trial ends with a load.

**Fix.** After a load, a scheduler of the user's gets its own tensors and dictionaries back, with the loaded values in them (`trainer/schedulers.py`).

**Test.** `test_a_scheduler_keeps_hold_of_what_it_anneals_through_the_trial_and_a_load` in `tests/trainer/test_like_pytorch.py`.
