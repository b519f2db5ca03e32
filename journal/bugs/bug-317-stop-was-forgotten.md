# Bug 317: `stop` said that the run had closed, and it went on

**How it showed.** A stop while a Slurm job was paused, or in the first seconds of a resume, exited with 0 and stopped nothing.

**Who found it.** Independent review and testing.

**Cause.** `stop` took any close on disk for the end.

**Fix.** It leaves the mark `stop-asked`, which outranks a pause: the requeued job ends at once, and starts no simulation. Only a new launch clears it.
If a launcher is about to undo the close, `stop` waits for the run to open, and stops that.

**Cost.** `stop` may wait for a launcher's keepers. It must be run where the job's directory is shared, to reach a job that is in the queue.

**Test.** `test_a_stop_as_a_closed_run_is_being_resumed_stops_that_launch` in `tests/cli/test_failures.py`, and
`test_a_new_job_goes_on_after_a_cancelled_drain_and_a_stop_in_the_queue_is_for_good` in `tests/slurm/test_jobs.py`.
