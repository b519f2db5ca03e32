# Bug 5021: after a retrain, large samples were passed over and the drain went on

**How it showed.** With batches of one ragged sample, 9 of the 12 largest were still unused after 900 versions.

**Who found it.** Independent testing.

**Cause.** A draw that does not go into this batch is given back, and taken again for the next. That was refused for undone samples, so one on a shortlist never became due. The same favoured small samples in a batch that is cut by bytes or time.

**Fix.** They are taken again like fresh ones.

**Cost.** None.

**Test.** `test_an_undone_sample_that_did_not_fit_is_taken_again`, in `tests/stager/test_replay_mix.py`.
