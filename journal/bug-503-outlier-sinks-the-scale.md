# Bug 503: one outlier sank the loss scale

**How it showed.** After one huge target, all later float16 gradients were zero, or nearly.

**Who found it.** Independent review and testing.

**Cause.** The batch was tried until it fitted, and the scale stayed where that had left it.

**Fix.** The smaller scales belong to that batch. The usual scale backs off once for it, as in plain PyTorch, or twice if no gradient has fitted yet.

**Cost.** A first scale that is 2^k times too large costs about k²/2 tries, where it cost k.

**Test.** `test_bad_batches_do_not_cost_good_ones_their_scale` in `tests/system/test_script_takes_effect.py`.
