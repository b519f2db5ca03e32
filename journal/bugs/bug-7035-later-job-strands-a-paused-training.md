# 7035: a later job made a requeued training job wait for ever

**Found** by a tester of the operator's tools, on a real Slurm. The simulation's job finished while the training's was requeued. Another `sbatch` was refused for a slip.
The training's job then waited for a simulation that would never come.

**Cause.** The record had one time of submission for all jobs, and the later job overwrote it. A training job ignores a simulation that had ended before that time.

**Fix.** Each job's time is kept, and a requeued job goes by its own.

**Rejected.** Putting the time back at a refusal: a later job that starts and is cancelled would do the same harm.

**Cost.** One number for each of the last 256 jobs in `exits.json`. A job that first started under an earlier release has none, and goes by the latest.

**Test.** `test_a_requeued_job_goes_by_its_own_submission_whatever_job_came_between` in `tests/cli/test_notes_of_jobs.py`.
