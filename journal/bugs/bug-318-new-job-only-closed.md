# Bug 318: a job that followed a cancelled drain ran no simulation

**How it showed.** It finished the old close, and was COMPLETED.

**Who found it.** Independent review and testing.

**Cause.** A job went on after an inherited close only if that was a pause. It could not tell a new submission from a requeue.

**Fix.** The launcher's record names its job. Any other job sees the close through, and then begins again.

**Cost.** None.

**Test.** `test_a_new_job_goes_on_after_a_cancelled_drain_and_a_stop_in_the_queue_is_for_good` in `tests/slurm/test_jobs.py`.
