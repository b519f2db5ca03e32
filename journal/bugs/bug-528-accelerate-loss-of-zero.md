# Bug 528: a plain `loss.backward()` under Accelerate recorded a loss of 0

**How it showed.** Every version had a loss of 0 in the ledger, and a plateau was given that.

**Who found it.** A tester from outside.

**Cause.** The step learns the loss from `accelerator.backward`, and began each batch at 0.

**Fix.** `optimizer.step()` refuses a batch that had no `accelerator.backward`, before any version is decided, and says what to call.

**Cost.** Such scripts are refused.

**Test.** `test_accelerate_refuses_a_step_whose_loss_it_was_not_given` in `tests/system/test_frameworks_as_alone.py`.
