# 5032: a requeued job went back to the command that a retrain had replaced

**Found** by a tester of the operator's tools, on a real Slurm. Job A was retrained from a rate of 0.1 to 0.001, and requeued. While it waited, job B ran with the new command.
A then trained at 0.1 again, and said nothing.

**Cause.** B's launch deleted the retrain's order, as in [bug 5031](bug-5031-joined-job-runs-the-replaced-script.md). That fix had only joining jobs read the note that is left in its place.

**Fix.** The note keeps the retrain's order, and the jobs that had started before it. Those run the retrain's command when they are requeued, whatever was launched since.
A twin, found by reading: a later retrain with no `--training` moved such trainers back to the job's own directory. They now stay.

**What the first fix broke,** as independent testing found. It had a requeued job run the latest launch's command, as a joining job does. So after one retrain,
a job with a mistyped command that never trained made a sound job in the queue fail too.

**Cost.** A new launch does not take a retrain's command from an older job that waits: cancel that one. A `--join` job beside it still runs the latest launch's.

**What is left.** A job's first start runs its own command, with a warning, even if it was submitted before the retrain. It may be the next stage of a chain.

**Tests.** `test_a_requeued_job_runs_the_retrains_command_whatever_was_launched_since` and `test_a_retrain_with_no_command_leaves_a_trainer_in_its_directory` in `tests/cli/test_training_orders.py`.
