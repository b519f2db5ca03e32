# Bug 427: behind the bridge, every iteration had the last one's values

**How it showed.** A `variable_based` openPMD series was written with `series.iterations[i]` and `flush()`. Every step arrived with the last step's mesh, and with a target that equalled its input. All exited with 0.

**Who found it.** Independent review and testing.

**Cause.** openPMD-api then keeps one ADIOS2 step for the whole series, and writes each iteration over the last, at one path. The bridge made a frame for each number in `/data/snapshot`, and read them all from that path.

**Fix.** `frames` in `bridge/openpmd.py` refuses such a step, and names the two ways to write it. The right values cannot be had: the earlier blocks are still in the step, but nothing says which iteration a block is of, and constants and attributes are overwritten.

**Cost.** Such a series is refused, and only when its one step arrives, as the writer closes.

**Test.** `test_iterations_that_were_written_over_each_other_are_refused` in `tests/bridge/test_changes.py`. The next shows that `group_based` serves.

**Tried by a second tester.** A series that flushes each iteration to a `new_step` closes with a step that lists them all and has none. That was refused, so a sound stream ended as `aborted`.
Now only a step that has written to the path is refused. `test_iterations_that_are_flushed_to_new_steps_are_paired` shows it.
