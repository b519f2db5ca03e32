# Bug 224: training on counted versions that were undone

**How it showed.** The only trainer was killed 500 versions into 600. The run went back to its checkpoint, made the last 100, and succeeded.

**Who found it.** A tester from outside.

**Cause.** The count was a difference of version numbers, which go on through a restore.

**Fix.** A restore moves the version that is counted from, so that only what its checkpoint holds still counts. If it comes during the last commit, the run goes back to training on.
Samples that only undone versions used are not replayed (I13), so a restore to a checkpoint from before all of them still ends training on, as empty reservoirs do.

**Cost.** A run whose last trainer dies during that commit waits 30 s for another before it closes.

**Test.** `tests/protocol/test_training_on.py`.
