# Bug 240: a disk error of a few seconds made the launcher kill the simulation

**How it showed.** The keepers' writes failed for 10 s, with an error other than a full disk. `headrace run` exited with 2 and ended everything, with 187 versions uncommitted, and advised a new run.

**Who found it.** An independent tester.

**Cause.** There were two. A keeper took every such end of its etcd for damage, as it did a full disk before [bug 239](bug-239-full-disk-passes-for-damage.md). And both launchers took the first sight of any error in `status` as final, against their own policy.

**Fix.** If the keeper cannot write beside etcd either, etcd has not rejected its data. It is started again until it can write, and `status` says which disk to check, also for a quota.
An error in `status` is now a dead end like any other: the simulation is left to finish, and the launch goes on if the error passes.

**Cost.** A run that is ruined keeps its nodes until its simulation ends, or the user ends the launch. The log says so. A launch that has never trained still gives up at once.

**Test.** `test_nor_has_one_whose_disk_takes_no_writes` in `tests/etcd/test_cold_start.py`, and `test_an_error_of_the_keepers_ends_no_simulation` in `tests/cli/test_failures.py`.

**Tried by a second tester.** The finder's script passes, and the tests fail without the fix. A run's only checkpoint was cut short under `headrace run`, and its trainer killed. The simulation was left to finish, and the launch then failed with that error; with the file put back, it succeeded.
But `headrace stop`, which the log advises, ended nothing, since such a run cannot close. Both launchers now give up at once on an error if a stop has been asked for: `test_unless_it_is_stopped_though_the_run_cannot_close` in `tests/cli/test_failures.py`.
On a real Slurm, with the error put into the status by the test, the job does the same: `test_an_error_of_the_keepers_fails_the_job_once_its_simulation_is_over` in `tests/slurm/test_endings.py`.

Another tester tried that mend on real processes, with the only checkpoint cut short. `headrace stop` ended the launch in 2 s, with that error and no process left.
A stop while the keeper's disk refused writes, for 3 s more, closed the run with its training saved. With the disk still refusing, `stop` failed and named it, and the launch went on waiting.
