# A `DataLoader`'s dead worker kept an exiting trainer from committing

**How it showed.** A preemption's notice goes to every process of a step, so also to the workers of a script's validation loader. A lone trainer with two persistent workers was sent SIGTERM with them, six times.
Five times it logged "Leaving the run failed: DataLoader worker is killed by signal", and committed nothing. One preemption under a real Slurm had passed, since it is a race.

**Who found it.** A tester who had written none of the code.

**Cause.** PyTorch raises that error from a handler for SIGCHLD, once for each worker. That signal was not among those that are held, so the error could strike in an update, or in the wait for the commit. At exit there is no second try.

**Fix.** SIGCHLD is held as the others are, and its handler is set aside while an exiting trainer leaves. All six then committed. The script may still end with PyTorch's error in place of status 143.

**Test.** `test_the_death_of_a_dataloaders_worker_does_not_keep_an_exit_from_committing`, and `test_a_dead_workers_error_waits_for_the_work_and_is_passed_over_at_exit`.
