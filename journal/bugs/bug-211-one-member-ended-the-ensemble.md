# Bug 211: one failing member ended an ensemble

**How it showed.** With `--restart-ranks`, a member that diverged at each start made the launcher kill the others, with nothing committed.

**Who found it.** Independent review and testing.

**Cause.** That of [bug 210](bug-210-one-trainer-ended-the-run.md).

**Fix.** The same policy: the member is given up, the others run, and the launch fails at its end.

**Cost.** None.

**Test.** `test_a_member_that_keeps_failing_when_restarted_stops_no_other` in `tests/cli/test_failures.py`.
