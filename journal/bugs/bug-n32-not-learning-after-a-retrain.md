# The verdict read "Not learning" for 10 s after a retrain

**How it showed.** It was seen once, and that run was not kept.

**Who found it.** The project's own documents.

**Cause.** That verdict needs refused gradients, and no sample used, in the last 10 s. The samples used were a difference of two totals, and a retrain takes all that it undoes off the total.
So after a divergence the old trainers' refusals were in the window, and the new ones' work was hidden.

**Fix.** The log state also counts what was undone, and the recent figures add it back. A restore had the same fault.

**Test.** `test_what_a_retrain_undoes_does_not_hide_what_is_used_after_it` in `tests/protocol/test_retrain.py`.
