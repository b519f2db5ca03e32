# Bug 3033: shrinking made the audit fail a sound run

**How it showed.** After a resume on two nodes and a retrain, the audit said that samples of the first job were fresh twice, which I13 allows.

**Who found it.** Independent testing.

**Cause.** Shrinking rounded a use up to a version of the next job, so the sample no longer looked carried over.

**Fix.** It rounds up no further than the next close.

**Cost.** Records that were shrunk before stay as they are.

**Test.** `test_shrinking_keeps_a_use_within_its_job`, in `tests/ledger/test_retrains.py`.
