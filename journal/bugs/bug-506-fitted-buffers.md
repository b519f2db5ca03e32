# Bug 506: fitted buffers were put back

**How it showed.** A script took one batch, stored its mean in a buffer, and began its loop. The model was trained without it.

**Who found it.** Independent review and testing.

**Cause.** Returning a batch reverts every buffer, as if a forward pass had changed it.

**Fix.** What a script sets while no batch is outstanding is kept until a gradient that is applied has carried it, or a version has changed that buffer. A change for an outstanding batch goes back with it,
so `skip` raises if no forward pass was recorded, and so does a new loop before the first step. The error names the ways that work.

**Cost.** Before the first step, a forward pass in training mode that changes a buffer of the user's own, for a batch that is not stepped, is refused too. Each batch reads the buffers once more.

**Test.** `test_buffers_that_were_fitted_to_a_look_at_the_data_are_not_lost_in_silence` in `tests/system/test_script_takes_effect.py`.

**Tried by a second tester.** The first fix raised at every new loop, so it refused scripts that had worked: one that sets a temperature between epochs, and one that fits to batches that it has skipped.
Such changes are now kept, also through a miss, a skip and an update. It also refused `skip` after a pass under `no_grad` that moved a running statistic of the user's own; a buffer that the last update moved is now exempt.
See `test_a_buffer_that_is_set_between_two_loops_takes_effect` and `test_a_buffer_that_is_set_between_batches_outlasts_a_miss_and_a_skip` there, and
`test_a_buffer_that_the_script_has_set_waits_for_a_version_and_is_in_none_before` in `tests/trainer/test_like_pytorch.py`.

**What that left.** A change by hand for an outstanding batch was not told from that of its forward pass, and was lost if the batch was skipped, missed or refused. Keeping both would count a batch twice in a running statistic.
Now hooks mark where each outermost call of a layer begins and ends (`trainer/state/passes.py`). What changed outside them is put by when its batch is lost. If the script steps its next batch without writing to that buffer,
the change was meant to last: it is kept, and that batch, which was computed without it, is missed and tried again. A gradient that is refused no longer takes a kept change with it either, unless that buffer was the cause.

**A wrong guess.** At first every change by hand stayed, as in plain PyTorch. The check from outside adds to a buffer by hand for every batch, and found lost batches counted (V10, and V1) on both seeds that were tried.

**What cannot be told apart.** If a script adds to a buffer for two batches running, and the first is lost, that may be a statistic of each batch or two lasting changes. It is taken for the first, so only the second addition counts.
Where no call is seen, as in compiled code, the same goes for a change by hand to a buffer that the forward pass writes too.

**Its cost.** One more missed gradient for each such change. Each outermost call copies the buffers below it twice, on their own device, and `step` reads them once more:
4 to 8 ms a step for 53 batch norms on a busy CPU. A model with no persistent buffers pays nothing.
Tests: `tests/trainer/test_passes.py`, and `test_a_buffer_that_is_set_for_a_batch_that_does_not_count_takes_effect` in `tests/system/test_script_takes_effect.py`.

**Tried by a second tester, again.** The hooks went into whatever was made of the model during a batch. `torch.jit.script` raised, for the model and for a copy that was kept as the best so far,
and a pickled model could be loaded only where Headrace is installed. Copies, pickles and TorchScript now pass over them. PyTorch's global hooks were tried first, and broke a strict `torch.export`.
Test: `test_what_is_made_from_a_watched_model_has_no_trace_of_the_watch` in `tests/trainer/test_passes.py`.

## Two additions running

**Fix.** Only the batch after a lost one was looked at. Now the steps before it are too. A buffer that went unwritten in one of the last eight steps is no statistic of each batch,
so a change by hand stays at once, whatever becomes of its batch, as in plain PyTorch. That also saves the missed gradient.

**Cost.** A statistic that a script keeps by hand, outside any layer, and only for some batches, counts a batch twice if it misses and comes again. So it would in a plain loop that tried a batch twice.

**What cannot be told apart.** A script that has written to a buffer for every batch since it began, or for eight running, and does so again, has done exactly what one with a running statistic does.
The reference says that a lost batch is left out of that.

**Test.** `test_additions_for_batches_running_all_count_unless_every_batch_has_one` in `tests/system/test_script_takes_effect.py`.
Two tests had required the missed gradient, and now require it only where no step has yet gone without a write: the one for a batch that does not count, and the differential test.

**Replaced** by [told, not guessed](../told-not-guessed.md): no change by hand is kept now, each is refused, and `passes.py` is gone.
