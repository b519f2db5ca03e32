# Bug 2056: a feeder that began anew lost an attached run's last records

**How it showed.** Once, in the whole test suite, `tests/slurm/test_attached_job.py` ended with an open range from step 123 in the attached run. That is about where the rank ends, and about where its feeder begins anew after the first run's close.

**Cause, by reading.** To the attached runs, that new beginning was a feeder's death. The next feeder finds only the rings of running ranks. So a rank that had just ended took along whatever was unsent or unfiled.
A feeder whose stream had ended could also exit at the first run's close without waiting for the attached runs.

**Fix.** The rings and the ranks' connections pass from one feeder to the next in the process, and an exit waits for the attached runs, as a drain does.

**Options.** Putting the new beginning off until no ended rank is unfiled is less code. But in an ensemble some member has always just ended.

**Not shown: that this was that failure's cause.** The old code passed that test 25 times on crowded cores, and 17 times with the feeder and the attached keeper paused at random. It also passed with the rank's end at 20 offsets from the close, of which ten lay between 1.45 and 1.8 s.
An ending is filed within some tens of milliseconds here, so the window is narrow. The test now prints the last step and the logs when it fails.

**Test.** `tests/fanout/test_outlasting.py` ends a rank before, between and after the two feeders.
