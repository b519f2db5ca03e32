# Bug 5101: the next launch ran a forgotten member again

**How it showed.** After `forget --member 0` and its retrain, the next launch ran member 0 again, and trained on its blow-up.

**Who found it.** Independent review and testing.

**Cause.** Its forgotten samples stay `rolled_back` for good, which `complete_members` took for a mishap.

**Fix.** The launcher takes the orders from `read_log_state`, as every reader does, and a forgotten put counts neither as missed nor as offered. That covers a member whose samples were all dropped as `forgotten`, and one that called `out.forget`.

**Test.** `test_a_member_is_not_run_again_for_steps_that_are_forgotten`.

**Cost.** The ledger has no schemas, so a put counts as forgotten if it lies within the run's longest window before such a step. A mishap to only such puts no longer has its member run again.
