# 8042: a job that was queued at a stop opened the run again

**Found** by a tester of the operator's tools, on a real Slurm. Job B waited behind A. After `headrace stop --no-wait`, A was cancelled in its drain. B finished that close, and simulated again.

**Cause.** A new job heeded a stop from its time in the queue only if the run had closed. Otherwise it removed the mark, as any new launch does.

**Fix.** It leaves the mark, and any retrain's order, so it only closes the run, as a requeued job would. That holds whatever the phase on disk, which may be behind etcd.

**A wrong first try** also held a later command of the stopped job's own script to that stop. Such a job is known by its id.

**Rejected.** Ending at once: the run would stay open, with nobody to close it.

**Cost.** A `stop` that failed, since no keeper was up, also holds for the jobs that were queued by then.

**Test.** `test_a_job_that_was_queued_at_a_stop_sees_it_through` in `tests/cli/test_notes_of_jobs.py`.
