# Bug 224: training on counted versions that were undone

**How it showed.** The only trainer was killed 500 versions into 600. The run went back to its checkpoint, made the last 100, and succeeded.

**Who found it.** A tester from outside.

**Cause.** The count was a difference of version numbers, which go on through a restore.

**Fix.** A restore moves the version that is counted from, so that only what its checkpoint holds still counts. If it comes during the last commit, the run goes back to training on.
Samples that only undone versions used are not replayed (I13), so a restore to a checkpoint from before all of them still ends training on, as empty reservoirs do.

**Cost.** A run whose last trainer dies during that commit waits 30 s for another before it closes.

**Test.** `tests/protocol/test_training_on.py`.

**Tried by a second tester.** A restore that left the reservoirs empty, during training on or just before it, closed the run with none of it done, as a success. Those samples cannot be replayed (I13), so the run now
closes at its checkpoint and fails, with the verdict `training_on_cut`. Reservoirs that are lost with their stagers, with no restore, still only end training on early.
The log state has two more flags, and the closed pointer's attendance a last field, which older runs do without. The test is `test_a_restore_that_leaves_nothing_to_train_on_fails_the_run`.
No test had two restores to one checkpoint made during training on; one does now. The TLA+ models leave out the closing of a run, and so have no part in the step from `SAVING` back to `TRAINING_ON`.
