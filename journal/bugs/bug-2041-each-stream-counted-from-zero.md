# Bug 2041: with no `step`, a bridge counted each stream from 0

**How it showed.** A writer opened its stream again after every second step. The bridge gave four pairs, all of step 0, where the plugin gave seven.

**Who found it.** Independent review and testing.

**Cause.** The bridge kept a count through all the streams, for its gaps, but numbered the samples by SST's own.

**Fix.** It uses the one count for both.

**Cost.** A writer that opened its stream again in order to begin again must now name its `step`. A bridge that is restarted still knows nothing of earlier streams.

**Test.** `test_bridges_with_a_stream_each_follow_their_one_writer_and_count_on` in `tests/bridge/test_streams.py`.
