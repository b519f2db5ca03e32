# Bug 759: a Lightning fit on the stream and on saved data crashed at the stream's end

**How it showed.** `fit` raised "This step has no batch from Headrace", so nothing after it ran.

**Who found it.** An independent tester.

**Cause.** Lightning begins an exhausted loader again, which made the strategy forget a batch that Lightning still held.

**Fix.** A stream that has ended gives nothing more, and forgets nothing.

**Test.** `test_a_fit_on_the_stream_and_on_longer_saved_data_returns_at_the_streams_end` in `tests/system/test_frameworks_as_alone.py`.
