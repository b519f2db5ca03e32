# Bug 335: a stop just after a rank's failure made the run a success

**How it showed.** With no launcher, a simulation raised, and its `finally` called `headrace.stop()`. `succeeded` was true.

**Who found it.** A tester from outside.

**Cause.** Failures were ignored once the stop was in the ledger. A stop goes straight to the leader, and so overtakes a feeder's report.

**Fix.** As a feeder passes a stop on to a ring, it looks whether the rank is still there. One that had ended by then is reported as having failed unasked, and counts whenever that arrives.

**Cost.** `EventBatch` has a new last field. A rank that is killed after a stop was asked for, but before its feeder has heard, now counts as failed.

**Test.** `tests/protocol/test_failure_before_a_stop.py`.
