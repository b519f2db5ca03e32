# Bug 221: a job whose drain or training on was cut short was COMPLETED

**How it showed.** The warning came after the simulation had exited. Most members were never trained on, or a run made a few hundred of its 1,500 versions. The job did not requeue, and succeeded.

**Who found it.** A tester from outside.

**Cause.** Once the simulation had finished, the job took any close for the run's proper end.

**Fix.** The job notes whether it ended training itself, or found the run ending after a requeue. If so, it asks the ledger for members that ran to their end and were not trained on, and pauses if there are any.
Otherwise it fails if training on was asked for, or if it dropped samples itself. A requeue is no remedy there: the reservoirs were in memory, and only a second run of a finished simulation could fill them.
An ensemble with a member that was given up does not pause, since it fails in any case.

**Cost.** Such an ensemble reads its ledger once more, close to the limit. A job that is interrupted during the last commit, after all its training on, fails needlessly.

**Test.** `test_members_whose_samples_the_time_limit_dropped_are_run_again_from_their_start` and `test_training_on_that_the_time_limit_cuts_short_fails_the_job` in `tests/slurm/test_endings.py`.
