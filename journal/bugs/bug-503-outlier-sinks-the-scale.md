# Bug 503: one outlier sank the loss scale

**How it showed.** After one huge target, all later float16 gradients were zero, or nearly.

**Who found it.** Independent review and testing.

**Cause.** The batch was tried until it fitted, and the scale stayed where that had left it.

**Fix.** The smaller scales belong to that batch. The usual scale backs off once for it, as in plain PyTorch, or twice if no gradient has fitted yet.

**Cost.** A first scale that is 2^k times too large costs about k²/2 tries, where it cost k.

**Test.** `test_bad_batches_do_not_cost_good_ones_their_scale` in `tests/system/test_script_takes_effect.py`.

**Tried by a second tester.** The usual scale came down only once a batch had fitted. If each went back to the buffer before that, as when a loop changes its batch size, a first scale that was too large
stayed for ever and nothing was trained. Such a batch now costs its one back-off too: `test_the_scale_comes_down_though_no_batch_is_tried_again`.
