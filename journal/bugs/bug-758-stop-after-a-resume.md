# Bug 758: after a resume, a stop did not end a simulation that was still setting up

**How it showed.** The simulation went through all its steps, into a closed run, and the launcher waited for it.

**Who found it.** An independent tester.

**Cause.** The attendance had its rank as finished, in the launch before.

**Fix.** After a resume, the local launcher asks the ledger in which launch the ranks began, as a Slurm job does.

**Cost.** One reading of the ledger's summary, if a rank still runs 3 s after the close.

**Test.** `test_a_stop_ends_a_simulation_that_had_finished_only_in_an_earlier_launch` in `tests/cli/test_last_exits.py`.
