# Bug 732: a `--join` job ignored a run that was training on

**How it showed.** It started no trainer. One that had joined earlier killed its trainers and failed, ten minutes after the simulation's end.

**Who found it.** A tester from outside.

**Cause.** It took only the phase "running" for a sign of life, and training on is "draining".

**Fix.** It takes both.

**Cost.** A job that joins during the drain before a pause ends at that close, as any other that has joined does.

**Test.** `test_training_on_outlasts_an_idle_node_and_is_joined_by_a_second_job` in `tests/slurm/test_jobs.py`.
