# Bug 3005: followers ended when the training's job was requeued

**How it showed.** A simulation stayed on version 52 while training reached 413, and `export --follow` exited with 0.

**Who found it.** Independent review and testing.

**Cause.** A follower took any close for the end, whether its stager or the disk told of it.

**Fix.** Both ways ask for the [one answer to how a run ended](../one-outcome.md), and wait while the run goes on. The pause ends at a stop, or when its job has left Slurm's queue.

**What the first fix broke,** as a tester found: a trainer that joined a follower's thread waited for the requeue, and its job for the trainer. A follower that a launcher's trainer has started now ends at any close. And a job records at once that it gives up.

**Cost.** During a pause, all followers together call `squeue` about every 10 s. One that has only a copy of `run.toml` and the secret sees no record, nor the keepers' next addresses, and ends as before.

**Test.** `test_a_pause_between_two_jobs_is_not_the_end` in `tests/follower/test_mishaps.py`.
