# Bug 346: a launch that was killed early turned the failed run before it into a success

**How it showed.** A run's simulation failed. The same command was given again, and got SIGHUP before its keepers had opened the run. `status` then said that the run had succeeded.

**Who found it.** An independent tester.

**Cause.** A launcher overwrote `exits.json` as it began, and kept the earlier record only in memory.

**Fix.** Its record carries the one that answers for the close that it means to undo.

**Test.** `test_launches_that_die_before_they_open_the_run_leave_the_verdict_as_it_was` in `tests/cli/test_last_exits.py`.
