# Bug 220: the time limit's warning killed a trainer that was saving its results

**How it showed.** The warning came after the last close, or just before it. The trainer was killed with minutes left, and the job was COMPLETED.

**Who found it.** A tester from outside.

**Cause.** The job stopped waiting for its nodes at the warning, and took the lack of a failed exit for a success.

**Fix.** After the last close the job waits for its programs, warned or not. If Slurm ends it first, its record is unfinished, which is a failure.
At a pause, trainers have until nine tenths of the time left has passed, in place of 10 s.

**Cost.** A trainer's work after its loop can delay a requeue by up to nine minutes, and so can a dead node that Slurm has not yet given up.

**Test.** `test_a_trainer_works_on_after_the_warning_and_a_requeue_does_not_undo_the_close` in `tests/slurm/test_endings.py`.
