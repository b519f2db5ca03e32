# Bug 3045: a training job that was requeued in its drain forgot the simulation's crash

**How it showed.** It was `COMPLETED`, and `status` said that the run had finished.

**Who found it.** Independent testing.

**Cause.** The new launch took the failure over, and its first tick overwrote that with its own, of which it had none.

**Fix.** The failure that it took over stands while it has none of its own.

**Cost.** None.

**Test.** `test_a_job_that_is_requeued_in_its_drain_keeps_the_simulations_failure` in `tests/cli/test_notes_of_jobs.py`.
