# Bug 545: a buffer that every trainer sets to one value gets only part of it

**How it showed.** Two trainers' epoch hooks each set a float from 1 to 2, and an integer from 0 to 1. The saved model had 1.94 and 0.

**Who found it.** An independent tester.

**Cause.** Changes to buffers are averaged. Each trainer ends its epochs by its own batches, so each change was averaged with the other's none, and a half was rounded to 0.

**Fix.** The mean does not show whether a change was set or was a statistic. So only known statistics, and those in `averaged_buffers`, are averaged, and a change to any other buffer raises. See [told, not guessed](../told-not-guessed.md).

**Cost.** One argument, for a model with statistics of its own.

**Test.** `test_a_buffer_that_a_lightning_hook_sets_between_batches_is_refused` in `tests/system/test_script_changes_last.py`, and `tests/trainer/test_statistics.py`.
