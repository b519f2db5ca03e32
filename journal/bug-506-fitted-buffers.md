# Bug 506: fitted buffers were put back

**How it showed.** A script took one batch, stored its mean in a buffer, and began its loop. The model was trained without it.

**Who found it.** Independent review and testing.

**Cause.** Returning a batch reverts every buffer, as if a forward pass had changed it.

**Fix.** What a script sets while no batch is outstanding is kept until a gradient that is applied has carried it, or a version has changed that buffer. A change for an outstanding batch goes back with it,
so `skip` raises if no forward pass was recorded, and so does a new loop before the first step. The error names the ways that work.

**Cost.** Before the first step, a forward pass in training mode that changes a buffer of the user's own, for a batch that is not stepped, is refused too. Each batch reads the buffers once more.

**What remains.** A change by hand for an outstanding batch cannot be told from that of its recorded forward pass. It is lost if that batch is skipped or its gradient misses.
Keeping both would count a batch twice in a running statistic, or keep a skipped outlier in it.

**Test.** `test_buffers_that_were_fitted_to_a_look_at_the_data_are_not_lost_in_silence` in `tests/system/test_script_takes_effect.py`.

**Tried by a second tester.** The first fix raised at every new loop, so it refused scripts that had worked: one that sets a temperature between epochs, and one that fits to batches that it has skipped.
Such changes are now kept, also through a miss, a skip and an update. It also refused `skip` after a pass under `no_grad` that moved a running statistic of the user's own; a buffer that the last update moved is now exempt.
See `test_a_buffer_that_is_set_between_two_loops_takes_effect` and `test_a_buffer_that_is_set_between_batches_outlasts_a_miss_and_a_skip` there, and
`test_a_buffer_that_the_script_has_set_waits_for_a_version_and_is_in_none_before` in `tests/trainer/test_like_pytorch.py`.
