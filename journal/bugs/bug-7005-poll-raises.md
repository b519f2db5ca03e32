# Bug 7005: after a retrain, `poll()` raised into the simulation

**How it showed.** A simulation followed the moving average, and died when a new training script had none.

**Who found it.** Independent review and testing.

**Cause.** `poll` read a delivery's weights with no guard, and so raised the refusal that the trainer had put there.

**Fix.** Weights that cannot be given end the follower like any other failure: it logs why, and only a `for` loop raises.

**Cost.** A program that polls for an average that never existed now has a line in its log, and no exception.

**Test.** `test_weights_that_cannot_be_given_end_it_and_not_the_simulation`.

**The same elsewhere.** `held_out` took a handler's `OSError` for a lost connection, as in [bug 4004](bug-4004-timeout-gives-zeros.md), and no longer does. The threads that ask the keepers now start with all signals blocked.

**A regression, found by a second tester.** A handler's `RuntimeError`, raised while weights were unpacked, was taken for damage, and ended the follower. It now passes.
