# Bug 8020: a batch had a replay twice

**How it showed.** With `batches(1000, max_bytes=...)` and room for about 60 samples, most batches had some replayed sample twice.

**Who found it.** The project's own journal admitted it (N26). Independent testing showed how common it was.

**Cause.** Replays that did not fit in one batch go first in the next, and the rest were drawn with no regard to them. An exact batch was made up by further draws in the same way.

**Fix.** What is drawn to complete a batch leaves out the samples that the batch has (`without` in `stager/samples/blocks.py`).

**Cost.** From a very small reservoir, such a batch has a few replays fewer.

**Test.** `test_replays_that_did_not_fit_in_one_batch_are_not_drawn_again_for_the_next` in `tests/stager/test_shapes.py`. Every test in that file refuses a sample that is drawn twice.
