# Bug 580: under FSDP2, a pass that did not synchronise went into the next batch's gradient

**How it showed.** A team that called `skip` after a pass under `set_requires_gradient_sync(False)` was over 1e-3 off plain PyTorch's weights after 14 versions, in float64. So was one whose last pass of each batch did not synchronise.
Nothing was said, and the ledger called samples `skipped` that had been trained on. After an error in `backward` that the loop caught and skipped, the next `step` said that there was no gradient.

**Who found it.** A tester who did not write the code.

**Cause.** FSDP2 keeps such a gradient on its gathered weights, which setting `.grad` to `None` does not reach. After an error it also still waits for the end of the pass that failed.

**Fix.** Whatever clears the gradients drops those too, a `step` that finds one is refused, and an error in `trainer.backward` resets FSDP's pass. PyTorch's own `reset_iter_state` would not do for the first: its code leaves those gradients.

**Test.** `tests/team/test_habits.py`.
