# Bug 313: a trainer's error after its loop was a success

**How it showed.** A traceback just after the loop, or `sys.exit(-1)`, left `headrace run` with exit status 0. Slurm looked at no trainer's exit at all.

**Who found it.** Independent review and testing.

**Cause.** The failed trainer was started again, and the reaper's kill of that second process hid the first exit. Every status above 128 was taken for a signal.

**Fix.** A child keeps its last exit that the launcher did not cause, and no user's program is started again once the run is closing. Only 129 to 192 stand for signals, and a crash is a failure.
Slurm's nodes report their trainers' exits to the batch script.

**Cost.** A Slurm job now fails if a trainer's last exit was an error, as `headrace run` does.

**Test.** `test_an_error_just_after_the_loop_fails_the_run_and_a_rank_may_exit_inside_its_block` and `test_a_named_trainer_is_waited_for_and_an_open_watcher_waits_for_its_exit` in `tests/cli/test_failures.py`;
`test_a_trainer_that_fails_after_its_loop_fails_the_job` in `tests/slurm/test_jobs.py`.

**Tried by a second tester.** A rank that had died once and been restarted failed a run that was stopped much later, since the reaper's kill left the old exit standing. A restart while the run is running now clears it, as under Slurm.
The test is `test_a_rank_that_was_restarted_does_not_fail_a_run_that_is_stopped` in `tests/cli/test_last_exits.py`.
