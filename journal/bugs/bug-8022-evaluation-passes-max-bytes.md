# Bug 8022: evaluations passed `max_bytes`

**How it showed.** A third of the evaluations were over the loop's limit, by up to 2.5 times.

**Who found it.** Independent review and testing.

**Cause.** An evaluation was limited only by the count of the last batch. A follower's was limited by the mean size.

**Fix.** Its samples come in random order, and end before the first that does not fit the loop's limit, a team's shares, the node's room or a follower's 64 MB. The mean over such a batch is unbiased. Its count is not independent of its loss, so it is pooled as a whole one, as in [3023](bug-3023-rare-shapes-are-neglected.md).

**Cost.** Smaller evaluations, where the limit binds.

**Test.** `tests/stager/test_fair_evaluations.py`.
