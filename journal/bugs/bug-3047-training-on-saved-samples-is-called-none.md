# 3047: with a large ledger, a job that trained only on saved samples failed with "Nothing was trained on"

**Found** as a lead, by a tester of the operator's tools. Its script did not reach a ledger of 16 MB in its time. A short real run, read as a large ledger is, showed it: 0 used, for 19,037.

**Cause.** The running totals leave out saved samples that are used again, and say that they are a lower bound. The verdict took a bound of 0 for none.

**Fix.** Where the totals are 0 and such samples were used, the verdict goes by whether the last checkpoint is untrained. Reading the whole ledger instead would take a time that grows with the run.

**Test.** `tests/watch/test_saved_samples_alone.py`.

**Cost.** `used` is still a lower bound. In such a run, a last retrain from a file that made no update also counts as trained.

**Ended.** Each commit now says whether its history has an update: see [the journal](../success-on-committed-facts.md).
