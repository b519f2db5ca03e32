# Bug 222: a member that was run again went on from its last step

**How it showed.** A member's samples were dropped at a pause. The next job ran it with `HEADRACE_RESTARTS=1`, so it loaded its restart file, put nothing, and counted as complete.

**Who found it.** A tester from outside.

**Cause.** The count included starts that had run to their end, and the ledger accepted a start with no samples.

**Fix.** A member's count goes back to 0 once it has run to its end. A start that puts nothing no longer makes up for earlier samples that met with a mishap.
A member that was interrupted still goes on from its restart file, and what the pause dropped of it stays dropped: otherwise one that is longer than a job would never finish.

**Cost.** `simulation-starts` gains a line for each member's end. An older file is read.

**Test.** `test_members_whose_samples_the_time_limit_dropped_are_run_again_from_their_start` in `tests/slurm/test_endings.py`, and
`test_a_start_that_puts_nothing_does_not_make_up_for_samples_that_were_dropped` in `tests/cli/test_failures.py`.
