# Bug 358: a stopped job in Slurm's queue went on in another job's pause

**How it showed.** The user stopped a queued job's run, and submitted another with a lower rate. When that one paused, the first got nodes and trained at the old rate.

**Who found it.** An independent tester.

**Cause.** The marks of a stop and of a pause named no job. The second job removed the stop, and the first took the second's pause for its own.

**Fix.** A launch that sets a stop aside first copies it into the directory of each job that has run. A requeued job that finds one of its own ends at once.

**Test.** `test_a_stopped_job_does_not_take_a_later_jobs_pause_for_its_own` in `tests/cli/test_last_exits.py`.
