# Bug 215: the loss of an idle node ended training on

**How it showed.** A simulation node failed after the simulation had finished. The job closed the run at version 395 of the 1,000 asked for, and was COMPLETED.

**Who found it.** A tester from outside.

**Cause.** The job asked for enough simulation nodes even when it had nothing more to simulate.

**Fix.** It does so only until the stream has ended.

**Cost.** None.

**Test.** `test_training_on_outlasts_an_idle_node_and_is_joined_by_a_second_job` in `tests/slurm/test_jobs.py`.
