# Bug 7011: a slip in run.toml ended a joined job

**How it showed.** A misspelt setting, mended within 2 s, failed a `--join` job.

**Who found it.** Independent review and testing.

**Cause.** It read the file twice a second, and let the error out.

**Fix.** It keeps the last good settings, as the other jobs do. A node whose supervisor starts during such a slip tries for a minute.

**Cost.** None.

**Test.** `test_the_simulation_outlives_every_training_node_and_another_job_takes_the_training_up` in `tests/slurm/test_two_sides.py`.
