# Bug 2011: a simulation's job that was requeued was taken for gone

**How it showed.** The simulation's job was cancelled, and put back with `scontrol requeue`. It ran again, and yet after `--wait-s` the training's job closed the run and failed.

**Who found it.** Independent review and testing.

**Cause.** `OtherJob` remembered for good that the job's id had left the queue, and looked at that before the lock which showed it running.

**Fix.** The lock comes first and clears that memory. Slurm is asked again every 5 s, so a job that is back in the queue is waited for too. The record is read once more after Slurm's answer, since the job may have finished meanwhile.

**Cost.** A call to `squeue` every 5 s, during `--wait-s`.

**Test.** `test_a_simulations_job_that_had_left_the_queue_may_come_back` in `tests/cli/test_outcome.py`.
