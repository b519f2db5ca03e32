# Bug 7026: a retrain waited for ever after a new launch

**How it showed.** `headrace run` was ended and given again while a retrain's trainer was starting. The command waited on, and kept other retrains out.

**Who found it.** Independent testing.

**Cause.** A launch deletes the orders, and the command looked only for a takeover or a failure.

**Fix.** An order that is gone has failed, and the command says why.

**Cost.** None.

**Test.** `test_an_order_that_a_new_launch_has_deleted_has_failed` in `tests/cli/test_training_orders.py`.
