# Bug 7020: with two bridges, a writer that had raised hung as it started again

**How it showed.** The restarted writer waited for two readers, and only one came.

**Who found it.** Independent review and testing.

**Cause.** The writer closed its stream as it failed, and the second bridge took that for the end. So it was not started again.

**Fix.** That of [bug 2010](bug-2010-second-stream-half-the-domain.md): every bridge ends as the writer did.

**Cost.** The same.

**Test.** `test_two_bridges_read_a_second_stream_and_end_as_its_writer_does`.
