# Bug 504: good batches trained at a bad batch's scale

**How it showed.** In a loop that fetches ahead, good batches came between a bad batch's tries, and were applied with gradients of zero.

**Who found it.** Independent review and testing.

**Cause.** There was one scale for all batches.

**Fix.** After each step the scale is set for the batch that is next in line. If the loop computes another at a scale below that one's own, its gradient is missed and the batch is tried again.

**Cost.** A loop that takes its batches out of order may compute one twice.

**Test.** `test_bad_batches_do_not_cost_good_ones_their_scale` in `tests/system/test_script_takes_effect.py`.
