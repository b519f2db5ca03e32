# Bug 541: Accelerate's accumulation was not refused if it was switched on later

**How it showed.** After `accelerator.gradient_accumulation_steps = 4`, every batch made a version, from a quarter of its gradient.

**Who found it.** Independent review and testing.

**Cause.** Only the constructor checked it.

**Fix.** `backward` checks it too. It also leaves out of the step's loss that of an earlier `backward` whose gradients the script has set to `None`, as `zero_grad` does. That loss had been added.

**Cost.** None.

**Test.** `test_accelerate_refuses_accumulation_that_is_switched_on_later` and `test_accelerate_leaves_a_discarded_gradients_loss_out` in `tests/system/test_script_changes_last.py`.

**Tried by a second tester.** In the runs of [bug 537](bug-537-accelerate-registered-scheduler.md) each batch began with a loss of 1,000 whose gradient was thrown away, and no version's loss had it. The refusal was only read.
