# Bug 360: a loop's end overwrote training that the run had undone

**How it showed.** A trainer validated for longer than the run waits. A newcomer had the run restored, and committed a few versions. At the close, the first trainer's `batches` loaded that checkpoint over its 200 versions, with no error.

**Who found it.** Independent review and testing.

**Cause.** `ending.final_checkpoint` compared version numbers, which go on through a restore, as in [350](bug-350-close-calls-an-undone-version-saved.md).

**Fix.** Unless the trainer knows of a commit with no restore after its own version, it asks the ledger whether that version survives, before it loads anything.

**Cost.** Such an end opens the ledger, and raises if it can read none. A trainer that wakes while the run is still open is reloaded, as after any restore.

**Test.** `test_a_loop_does_not_load_a_later_commit_over_training_that_was_undone` in `tests/system/test_leaving.py`.
