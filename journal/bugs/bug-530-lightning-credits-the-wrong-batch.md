# Bug 530: one call of `batch_to_device` credited every later gradient to another batch

**How it showed.** A Lightning callback moved its own data with the strategy. From then on, the ledger was off by one batch.

**Who found it.** An independent tester.

**Cause.** The strategy took any such call for the start of the next batch.

**Fix.** Only Lightning's own call counts, which it marks on the module.

**Test.** `test_a_callback_may_move_its_own_data_with_the_strategy` in `tests/system/test_frameworks_as_alone.py`.
