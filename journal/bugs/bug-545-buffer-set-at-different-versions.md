# Bug 545: a buffer that every trainer sets to one value gets only part of it (open)

**How it showed.** Two trainers' epoch hooks each set a float from 1 to 2, and an integer from 0 to 1. The saved model had 1.94 and 0.

**Who found it.** An independent tester.

**Cause.** Changes to buffers are averaged. Each trainer ends its epochs by its own batches, so each change was averaged with the other's none, and a half was rounded to 0.

**Fix.** None was tried. The mean does not show whether a change was set or was a statistic, which must be averaged over all trainers.

**Cost.** None.

**Test.** `tests/known/training/lightning_epoch_hook_half_sets_a_buffer.py`, which is expected to fail.
