# 5031: after a retrain and a new `sbatch`, a `--join` job ran the replaced script

**Found** by a tester of the operator's tools, on a real Slurm. A retrain mended a wrong sign. The first job was cancelled and submitted
again with the new command. The job that had joined followed the keepers, with the old script: 158 and 170 of about 205 later versions had its gradients.

**Cause.** A new launch deletes the retrain's order, so that it runs its own command. A joining job then fell back to the one that it was submitted with.

**Fix.** A launch that deletes an order with a command leaves its own in `retraining/relaunch.json`, as does each launch after it. A joining job
that was submitted before that launch runs that command, in that launch's directory. One that is submitted later runs its own.

**Rejected.** Keeping the retrain's command for joining jobs: a user who launches again to get rid of it would train on a mix.
Making every joining job follow: one could never again have a command of its own.

**Test.** `test_a_job_that_joins_never_goes_back_to_a_command_that_was_replaced`, of the rule alone. The tester's script now counts 0 of 207.

**Cost.** Slurm forgets the time of a submission at a requeue, so a joining job that was requeued always follows. Times are whole seconds.
