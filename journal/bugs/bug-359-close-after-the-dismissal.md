# Bug 359: `close` called undone training saved, once a step had heard the dismissal

**How it showed.** The deadline of a `stop` passed during the only trainer's last batch, and the run went back to its checkpoint. `step` said "missed", the loop broke, and `close()` returned. The script threw away the only copy.

**Who found it.** Independent review and testing.

**Cause.** The checks of what a trainer leaves with were part of its wait for a commit, and a dismissed trainer does not wait.

**Fix.** They are now made at every end (`Trainer._check_saved`), unless the loop has taken the run's final version. They also hold for a version that came as a snapshot: only a restore, or first weights, counts as saved under another number.

**Cost.** A trainer that was dismissed with an error, and holds uncommitted training, now gets a second error from `close`.

**Test.** `test_close_raises_for_undone_training_though_a_step_has_heard_the_dismissal` in `tests/system/test_leaving.py`, and `test_a_loaded_version_that_is_undone_is_not_saved_unless_it_was_a_restore` in `tests/protocol/test_leaving_trainer.py`.

**Tried by a second tester.** A joiner hears of the latest commit before it loads, and may load an older version. It then counted that version as in doubt, so its `close` opened the ledger, and raised on a node that can read none, though nothing was lost.
It now remembers which versions that commit covers. The test is `test_a_joiner_that_heard_of_a_later_commit_before_it_loaded_need_not_ask_the_ledger`.
