# Bug 303: a loop ended normally with an old model

**How it showed.** The main trainer validated while the run closed. Its loop then ended with no error, many versions behind, and `is_main` was true, so it saved old weights over the final ones.

**Who found it.** Independent review and testing.

**Cause.** A stager dismissed its trainers at the close in the same way whatever they held.

**Fix.** `Dismiss` names the final version and its state. Before a loop ends, the trainer compares its digest with that. If they differ it loads the last checkpoint, from a keeper or a disk, and raises if it cannot.
It also raises, and leaves the model alone, if it holds training that the run has undone. A trainer that is behind the final version is not `is_main`.

**Cost.** `Dismiss` has one more field, so the protocol is version 3. Each loop ends with one more digest.

**Test.** `test_a_trainer_that_is_far_behind_at_the_close_gets_the_final_version_or_raises` in `tests/system/test_leaving.py`.
