# Bug 353: the exact `status` had the loss of an undone version

**How it showed.** A run went back to a checkpoint, and closed with no further update. Its `loss` was that of the last version before the restore, whose training was in no model.

**Who found it.** Independent review and testing suspected it, and the project's own developers reproduced it.

**Cause.** `ledger/reading.py` took the last update on record.

**Fix.** It takes the last in the history that leads to the version shown.

**Cost.** None.

**Test.** `test_the_loss_in_status_is_not_that_of_an_undone_version` in `tests/ledger/test_reading.py`.

**Tried by a second tester.** The loop's own `metrics` were still those of the undone version, and now follow the same rule (`test_nor_are_the_loops_own_metrics`). The live `status` keeps each one's last value until it is given again.
