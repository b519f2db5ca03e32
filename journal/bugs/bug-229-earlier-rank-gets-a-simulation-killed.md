# Bug 229: a rank of an earlier launch got a finished simulation killed

**How it showed.** A run was resumed with fewer ranks, under `--mpi`. A stop then killed the simulation, which had closed its Producers and was writing its own output.

**Who found it.** An independent tester.

**Cause.** The attendance still had the earlier launch's other rank as running.

**Fix.** Both launchers leave out the running ranks that, by the ledger, began before this launch.

**Test.** `test_a_rank_of_an_earlier_launch_does_not_get_a_finished_simulation_ended` in `tests/cli/test_last_exits.py`.
