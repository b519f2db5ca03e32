# The checkpoint that blew up was the best

**How it showed.** A follower reported 0.4 on an easy case and `inf` on a hard one. The mean was 0.4, which was the lowest.

**Who found it.** Independent review and testing.

**Cause.** Scores went through the code for training metrics, which leaves out what is not finite.

**Fix.** Such a score, from a follower or from `evaluate`, travels as ±1e200, the largest that a message takes. Any mean with it is the same, and ranks nowhere, also where the highest is best.
An infinity itself would have broken every JSON that shows scores.

**Test.** `test_a_checkpoint_that_blew_up_on_one_case_is_never_the_best` in `tests/protocol/test_reported_scores.py`.
