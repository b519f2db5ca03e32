# Bug 243: a copy of a Lightning run deleted the original's best checkpoint

**How it showed.** A copy with a new secret shared the original's `dirpath`, and removed its best file on beating it.

**Who found it.** An independent tester.

**Cause.** Nothing tied `lightning/best-checkpoints` to a run.

**Fix.** The list carries the run's fingerprint, and another run's is ignored.

**Cost.** A run that is given a new secret chooses its best files anew. An older list names no run and is still believed, so a copy of one is not protected.

**Test.** `test_a_copy_of_a_run_does_not_take_the_originals_checkpoints_for_its_own` in `tests/system/test_frameworks_as_alone.py`.

**Tried by a second tester.** The finder's script passes. The copy and the original were then each resumed once more, and each replaced only its own best file.
