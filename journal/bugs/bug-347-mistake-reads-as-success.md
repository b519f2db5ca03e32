# Bug 347: a run that was ended for a mistake read as a success

**How it showed.** With `--restart-ranks`, a rank raised `KeyError`. The launcher ended the run and exited with 1, but about every second time `status` said that it had succeeded.

**Who found it.** An independent tester.

**Cause.** The rank had been started again by then, which cleared its failure, and the second start was ended by the launcher.

**Fix.** The launcher records the mistake for which it ends a run.

**Test.** `test_a_mistake_fails_the_run_though_its_rank_has_been_started_again` in `tests/cli/test_last_exits.py`.

**Tried by a second tester.** The fix held, but that test passed without it: its rank failed before the run was open, so nothing cleared the failure. The rank now waits for that.
