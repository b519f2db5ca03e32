# Bug 202: trainers that left together saved nothing

**How it showed.** Two trainers with steps of 5 s left at the same version. Each waited 10 s, gave up without a word and exited with 0. Nothing since the last periodic commit was kept.

**Who found it.** Independent review and testing.

**Cause.** The leader asks several donors for the *next* version while versions are coming, and took them to be coming though every donor was leaving. And `close` took its own time limit for success.

**Fix.** If every donor is leaving, the leader asks for the version that they hold. `close` now ends in one of two ways: the version is committed, or it raises (`trainer/loop/ending.py`).
It waits for `training.leave_timeout_s`, plus a second for each 2 MB, not counting its own saving, and says in the log what it waits for. If its last gradient is still under way, it waits for that version too.
Python ignores what an exit handler raises, so a process that fails to leave as it exits has its status set to 1 after all other handlers have run.

**Cost.** A new setting. While the keepers are down, leaving takes five minutes and fails, where it took 10 s and said nothing. `close` also raises if the model was changed before it, so that the version could not be saved.

**Test.** `test_trainers_that_leave_together_...` in `tests/protocol/test_leaving_trainer.py`; `test_a_process_that_exits_without_its_commit_fails` and `test_close_raises_if_the_last_replica_was_changed` in `tests/system/test_leaving.py`.
`test_a_replica_that_an_exception_left_changed_is_not_saved` took a silent `close` for right, and now also requires the error.
