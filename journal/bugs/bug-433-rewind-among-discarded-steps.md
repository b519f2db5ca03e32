# Bug 433: a rewind among discarded steps paired two histories

**How it showed.** A writer made steps 0, 10 and 20, went back, and made 10 and 20 anew. Its queue was full for the first 20 and the second 10. The bridge gave the old step 10 the new step 20 as its target.

**Who found it.** Independent review and testing.

**Cause.** A rank knows a rewind by its step going down, and the bridge never saw that.

**Fix.** `bridge/rewinds.py` compares the stream's own count with the simulation's step. A gap is harmless if the outputs so far were equally far apart, and the step went on by just that pace for each output. Any other gap begins a new history, whose number a put shares with its target, also where particles are matched by id.
So does a rewind in plain sight, here and in the plugin, since the rank also misses one to a step of which it has nothing to put.

**Cost.** Pairs across a gap are dropped as `no_target` if the writer's pace varies, or the bridge has not yet had two steps running.

**Test.** `test_a_rewind_among_discarded_steps_pairs_no_two_histories` in `tests/bridge/test_changes.py`, and `test_a_rewind_to_a_step_with_no_block_pairs_no_two_histories` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** Two things broke. A step of the stream with no iteration, as a second flush to a `new_step` makes, counted as a gap: with one after each output, no sample had a target. Now only a step that never came is a gap
(`test_iterations_that_are_flushed_to_new_steps_are_paired`). And the plugin still missed a rewind to a step with no `Put` of an array, not even an empty one, and paired two histories. It now follows `step` there too
(`test_a_rewind_to_a_step_with_no_array_at_all_pairs_no_two_histories`).

## Back and then ahead, within one gap

A writer that goes back, and then skips ahead by exactly as many outputs, sends the same numbers as one that did neither. Its two histories were still paired.

**Fix.** No gap is bridged unless the bridge's file has `fixed_pace = true`, which says that the writer never skips ahead. The check of the pace then holds as before.

**Cost.** Without it, with `step` or openPMD, each pair that spans a skipped step is dropped as `no_target`. That costs nothing where the target is the next output, and can cost most pairs where it is many outputs on and the bridge is slow.

**Test.** `test_a_gap_that_fits_the_pace_is_bridged_only_on_the_users_word` in `tests/bridge/test_changes.py`.

**Tried by a second tester, again.** In the runs of [bug 426](bug-426-restarted-bridge-repeats-steps.md) the writer also went back and skipped ahead at random, among discarded steps. None of 883 pairs joined two histories. `fixed_pace` was not tried.
