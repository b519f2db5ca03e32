# 3049: a refused job made a stopped run read as failed

**Found** by a tester of the operator's tools, on a real Slurm. A run was stopped while its job was paused, and had succeeded. After an `sbatch` with a slip, `status` said that the launch had failed.

**Cause.** A new launch files the stop under the jobs that it holds for. The refused job then put the paused record back under its own id, which no stop was filed under.

**Fix.** The record of a job that was stopped goes back unchanged.

**Cost.** None.

**Test.** `test_a_refused_job_leaves_a_run_that_was_stopped_in_its_pause_finished` in `tests/cli/test_notes_of_jobs.py`.
