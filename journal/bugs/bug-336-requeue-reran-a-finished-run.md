# Bug 336: a requeue opened a finished run again

**How it showed.** Slurm requeued a job while its trainer evaluated after the last close. The simulation ran a second time, and the final model was replaced.

**Who found it.** A tester from outside.

**Cause.** A job that found the run closed went on unless it had been stopped.

**Fix.** It goes on only if the pause mark is there. A newly submitted job leaves that mark itself. A job that was killed before it had seen its programs exit fails, with the model as it was.

**Cost.** `scontrol requeue` of a job that has ended with its run closed for good only repeats the verdict. Submit the script again to go on.

**Test.** `test_a_trainer_works_on_after_the_warning_and_a_requeue_does_not_undo_the_close` in `tests/slurm/test_endings.py`.
