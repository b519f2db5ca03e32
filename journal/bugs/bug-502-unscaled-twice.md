# Bug 502: several optimizers were unscaled twice

**How it showed.** A loop that called `scaler.unscale_` on each of its optimizers learnt 65,536 times too slowly.

**Who found it.** Independent review and testing.

**Cause.** A scaler remembers by optimizer, and was asked only about the outer object.

**Fix.** Only the gradients of optimizers that the loop has not unscaled are unscaled. Unscaling through an object that the Trainer does not know raises.

**Cost.** It reads a private table of the scaler's.

**Test.** `test_each_of_several_optimizers_is_unscaled_once` in `tests/trainer/test_like_pytorch.py`.
