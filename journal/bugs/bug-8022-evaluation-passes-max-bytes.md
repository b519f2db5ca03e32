# Bug 8022: evaluations passed `max_bytes`

**How it showed.** A third of the evaluations were over the loop's limit, by up to 2.5 times.

**Who found it.** Independent review and testing.

**Cause.** An evaluation was limited only by the count of the last batch. A follower's was limited by the mean size.

**Fix.** Its samples come in random order, and end before the first that does not fit the loop's limit, a team's shares, the node's room or a follower's 64 MB. The mean over such a batch is unbiased. The samples of several trainers' batches together are not, since each leaves out a sample that is mostly large. So among k trainers, a batch begins at that sample instead, with a chance of 1 - 1/k. The two errors then cancel to first order.

**What failed.** The first fix pooled each such batch as a whole one, as in [3023](bug-3023-rare-shapes-are-neglected.md). That is unbiased too, but the simulator's judge objected: the documents promise the mean over the samples.

**Cost.** Smaller evaluations, where the limit binds.

**Test.** `tests/stager/test_fair_evaluations.py`.
