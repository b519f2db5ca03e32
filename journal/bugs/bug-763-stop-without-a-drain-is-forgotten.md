# Bug 763: a new leader forgot that a stop was to do without a drain

**How it showed.** In the simulator, a run was stopped without a drain, as Ctrl-C and a Slurm job's time limit do, while its trainer was busy. The leader then died, and the next one trained for 33 more versions.
The launchers repeat that request, so on a real run it lasted only until the next repeat, unless the launcher had died too.

**Who found it.** The project's own developers.

**Cause.** That one term of a stop was only in the leader's memory.

**Fix.** It is in the log state with the others (`stop_drains`), until the run is opened again.

**Cost.** Format 5: one more field in the log state.

**Test.** `test_so_does_a_stop_without_a_drain` and `test_a_resumed_run_drains_again` in `tests/protocol/test_idle_log.py`.
