# Bug 833: training on after a stop made the verdict blame the buffers

**How it showed.** An overloaded run was stopped with `--train-on-s`. Its verdict advised more memory for the stagers.

**Who found it.** An independent tester.

**Cause.** The whole run's time shares grew while any rank was open, so training on counted as replaying for want of fresh samples.

**Fix.** They grow only while the run is running.

**Test.** `tests/protocol/test_time_shares.py`.
