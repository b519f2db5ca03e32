# Bug 730: `batch.fresh` did not exist

**How it showed.** A script that followed docs/configuration.md raised `AttributeError` at its first batch.

**Who found it.** Independent review and testing.

**Cause.** Only each kind's `Samples` had `fresh`.

**Fix.** A `Batch` has it too, with an entry for each of its samples, kind after kind. It costs nothing until it is read.

**Test.** `test_a_batch_says_which_of_all_its_samples_are_fresh` in `tests/trainer/test_batch.py`.
