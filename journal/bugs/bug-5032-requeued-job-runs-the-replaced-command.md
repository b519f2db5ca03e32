# 5032: a requeued job went back to the command that a retrain had replaced

**Found** by a tester of the operator's tools, on a real Slurm. Job A was retrained from a rate of 0.1 to 0.001, and requeued. While it waited, job B ran with the new command.
A then trained at 0.1 again, and said nothing.

**Cause.** B's launch deleted the retrain's order, as in [bug 5031](bug-5031-joined-job-runs-the-replaced-script.md). That fix had only joining jobs read the note that is left in its place.

**Fix.** Every requeued job reads it, and runs the latest launch's command in that launch's directory, unless that launch was its own.
A twin, found by reading: a later retrain with no `--training` moved such trainers back to the job's own directory. They now stay.

**Rejected.** Following its own note too: a script that works out its command anew at each start would be held to the first.

**Cost.** Once a run has been retrained with a command, two jobs that take turns on it cannot each keep their own.

**What is left.** A job's first start runs its own command, with a warning, even if it was submitted before the retrain. It may be the next stage of a chain.

**Tests.** `test_a_requeued_job_runs_the_latest_launchs_command_unless_that_was_its_own` and `test_a_retrain_with_no_command_leaves_a_trainer_in_its_directory` in `tests/cli/test_training_orders.py`.
