# Bug 508: a plateau was fed the loss in place of the script's metric

**How it showed.** Under Accelerate, `scheduler.step(score)` with `mode="max"` cut the rate as the model learnt.

**Who found it.** Independent review and testing.

**Cause.** The scheduler is stepped with each version's loss, and the script's number was dropped.

**Fix.** `mode="max"` is refused as the Trainer is made. Accelerate's `scheduler.step` raises for any number but a plateau's loss.

**Cost.** Such scripts are refused. With `mode="min"` that is at their first `scheduler.step`, so after at least one version.

**Test.** `test_accelerate_refuses_a_number_for_its_scheduler_and_a_second_optimizer` in `tests/system/test_script_takes_effect.py`, and `test_a_plateau_that_would_take_the_loss_for_a_score_is_refused` in `tests/trainer/test_like_pytorch.py`.

**What that left.** A script that steps its plateau once an epoch was refused only then, after a whole epoch in which each version's loss had cut the rate.
Now `optimizer.step` raises if the last step was applied and the script has not stepped its plateau since. A plateau's first step only notes the loss, so the rate is as the script set it.

**Its cost.** A script that prepares a plateau and steps it less often than the optimizer, or never, is refused, even with the loss. Each start of it makes one version first, which counts towards the patience.
Test: `test_accelerate_refuses_a_plateau_that_is_meant_for_epochs_before_it_cuts_the_rate`, in the same file as the first.
