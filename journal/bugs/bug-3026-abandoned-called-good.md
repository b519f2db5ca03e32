# After a second divergence, the abandoned checkpoint was called the last good one

**How it showed.** `status` advised going back to a checkpoint that was listed as undone, with a loss of 12,076.

**Who found it.** Independent review and testing.

**Cause.** It took the highest kept version before the loss rose. Once the retrain's own first checkpoint was thinned out, that was the abandoned one.

**Fix.** It leaves out what is undone, by the same rule as "best".

**Test.** `test_the_checkpoint_that_a_retrain_abandoned_is_not_the_one_to_go_back_to` in `tests/watch/test_diverging.py`.
