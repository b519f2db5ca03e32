# Bug 210: one failing trainer ended the whole run

**How it showed.** One trainer of two lost its device, and failed at each restart. `headrace run` then killed the simulation and the healthy trainer, with no commit.

**Who found it.** Independent review and testing.

**Cause.** The supervisor had one `failure` for all its processes, and `LocalRun.closed` raised it at once. Slurm had rules of its own.

**Fix.** Both launchers follow `launch/policy.py`. A process that keeps failing ends no other. Only when every trainer, stager or feeder does, or most keepers, is the run at a dead end.
Even then a running simulation is left to finish, and the launcher commits before it gives up. Roles are never given up, only tried less often. A mistake ends a launch only if every trainer has shown it.
A Slurm job cuts the wait for its last commit short only at its own time limit.

**Cost.** A run that can train no more keeps its nodes until the simulation ends, or `headrace stop`; it says so. A launch that has never trained, and a mistake that all copies of a program show in their first minute, still end the simulation at once.

**Test.** `test_a_trainer_that_keeps_failing_ends_neither_the_simulation_nor_the_other_trainer` and `test_with_no_trainer_left_the_simulation_finishes_before_the_launcher_gives_up` in `tests/cli/test_failures.py`.

**Tried by a second tester.** Since a role that keeps failing no longer ends the launch, two new cases showed. With the only trainer's stager failing and another stager well, the run drained for ever: the launcher now stops it.
With one feeder of two failing throughout, its ranks were never heard and the launch succeeded: it now fails. Both tests are in `tests/cli/test_last_exits.py`.
