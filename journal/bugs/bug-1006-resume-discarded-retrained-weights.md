# Bug 1006: a resume threw away the weights of a retrain

**How it showed.** `headrace retrain --from good.pt` was committed before the first update, and the run closed. The next resume trained from the script's random weights.

**Who found it.** Independent review and testing.

**Cause.** `choose` took any run with no update for one whose first weights a later script may correct.

**Fix.** Weights that came by a retrain or by `replace_weights` were chosen, and are not corrected. The commit's `first_weights` already says so.
Setting `Decision.replaces` was the other way. It would have left stored runs open to the bug, and the audit reads that field as "an update came before".

**Cost.** After `retrain --from scratch` or `replace_weights`, a run that has not trained needs another of those to take other weights, or another model.

**Test.** `test_weights_that_the_user_chose_stand_though_no_update_has_followed` in `tests/protocol/test_new_weights.py`.
