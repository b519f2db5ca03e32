# Bug 7031: a retrain that failed on a full disk hung, and barred every restart

**How it showed.** The disk was full for the 4 s in which a new script failed. `retrain` never returned, and a killed trainer was not started again.

**Who found it.** Independent testing.

**Cause.** The note of the failure was made but stayed empty, which read as no failure, and kept every later try out.

**Fix.** That the note exists is the failure. It is renamed into place, so that no reader sees it before its reason. A withdrawal that cannot be written leaves the same note.

**Cost.** None.

**Test.** `test_an_order_ends_though_the_disk_is_full` in `tests/cli/test_training_orders.py`.
