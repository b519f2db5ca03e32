# Bug 2041: with no `step`, a bridge counted each stream from 0

**How it showed.** A writer opened its stream again after every second step. The bridge gave four pairs, all of step 0, where the plugin gave seven.

**Who found it.** Independent review and testing.

**Cause.** The bridge kept a count through all the streams, for its gaps, but numbered the samples by SST's own.

**Fix.** It uses the one count for both.

**Cost.** A writer that opened its stream again in order to begin again must now name its `step`. A bridge that is restarted still knows nothing of earlier streams.

**Test.** `test_bridges_with_a_stream_each_follow_their_one_writer_and_count_on` in `tests/bridge/test_streams.py`.

**A restarted bridge.** The first bridge's note of its writer now has the steps before each stream, and another bridge of that stream begins from there (`test_a_bridge_that_is_restarted_in_a_later_stream_counts_as_the_first_does`). A bridge's own note of progress would not do: it knows nothing of streams that passed while it was away. Nobody else counts a stream that a bridge has to itself, so that case is left, as is a bridge that joins the next stream before the first has read the last one to its end.

**A lead that is no bug.** With no `step`, a writer that goes back and opens its stream again gets a pair across the two histories. But it makes the same calls as the writer above, which goes on. It must name its `step`.

**Ended** by [being told](../repeated-steps.md), in place of the guesses above.
