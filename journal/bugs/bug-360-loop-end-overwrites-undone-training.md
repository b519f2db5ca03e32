# Bug 360: a loop's end overwrote training that the run had undone

**How it showed.** A trainer validated for longer than the run waits. A newcomer had the run restored, and committed a few versions. At the close, the first trainer's `batches` loaded that checkpoint over its 200 versions, with no error.

**Who found it.** Independent review and testing.

**Cause.** `ending.final_checkpoint` compared version numbers, which go on through a restore, as in [350](bug-350-close-calls-an-undone-version-saved.md).

**Fix.** Unless the trainer knows of a commit with no restore after its own version, it asks the ledger whether that version survives, before it loads anything.

**Cost.** Such an end opens the ledger, and raises if it can read none. A trainer that wakes while the run may yet train is reloaded, as after any restore.

**Test.** `test_a_loop_does_not_load_a_later_commit_over_training_that_was_undone` in `tests/system/test_leaving.py`.

## A trainer that woke just before the close

**How it showed.** A second tester woke a trainer between a deadline's restore and the close. It was reloaded, and its loop ended with no error.

**Cause.** Its stager could not tell that restore from one after which the run trains on, where the reload is needed.

**Fix.** The assignment says when the version is saved and the run will not train again (`is_final`). A trainer that holds an undone version is then sent no snapshot, so it meets the close as if it had woken after it.
No vote is needed on a saved version, so nothing waits for that trainer.

**Cost.** One more field in `Assignment`. Whatever the reason for a restore at the run's end, a loop that holds what it undid now always raises. Before, that depended on whether the reload or the close came first.

**Test.** `tests/protocol/test_undone_at_the_end.py`.

**Tried by a second tester, again.** A real trainer was frozen, before `step` or after it, and woken as soon as `status` showed a deadline's restore. In seven runs of seven its loop and `close` raised, its weights were untouched, and the run closed within 4 s.
In five of them the feeder was paused meanwhile, or the stager or the keeper killed. Without the fix, three of three were reloaded and ended with no error.
