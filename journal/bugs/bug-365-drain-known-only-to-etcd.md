# Bug 365: after a crash as the drain began, the next launch killed its own simulation and succeeded

**How it showed.** Everything was killed after etcd had the phase `draining`, and before `head.json` had. The old drain went on under the next launch, which ended its simulation before the first put, and exited with 0. A new Slurm job ran none, and was COMPLETED.

**Who found it.** An independent tester.

**Cause.** Both launchers went by the phase on disk to tell whether an earlier close must be seen through first.

**Fix.** After a crash, `headrace run` holds its ranks back until a new leader has written the phase. If the run is ending, it starts over and sees that through.
A new job leaves the mark of a pause whatever the disks say, and removes it once it sees the run open.

**Cost.** After a crash, the ranks start once there is a leader, and 20 s later at the most. If a leader takes longer than that, `headrace run` goes by the disks as before.

**Test.** `test_a_launch_after_a_crash_that_left_the_drain_only_in_etcd_runs_its_own_simulation` in `tests/cli/test_failures.py`.

**Tried by a second tester.** The finder's script passes, and the test fails without the fix. After a plain crash the ranks started in under 4 s, with one keeper and with three.
On a real Slurm, a new job sees the old drain through and then runs its own simulation, which it does not without the fix: `test_a_job_after_a_crash_that_left_the_drain_only_in_etcd_runs_its_own_simulation` in `tests/slurm/test_endings.py`.
