# Bug N72: a writer with `MarshalMethod = FFS` could crash its bridge

**How it showed.** A bridge once died inside ADIOS2. And after a mismatch of versions, the writer waited for its reader.

**Who found it.** The project's own documents: see [bug 739](bug-739-bridge-hangs-as-it-opens.md).

**Cause.** The crash is not understood, and could not be had again. Two small writers with FFS were read to their end, and both of the tests' larger ones died of SIGSEGV themselves. The wait is that of [N55](bug-n55-killed-as-it-joins.md).

**Fix.** SST's log names the writer's method as the stream opens, so the bridge refuses FFS in a sentence, before it reads a step. The guide always said to leave that setting alone.
A bridge that ends on a mismatch is one that dies as it joins, so N55's fix should release the writer. That was not tried with a real mismatch.

**Cost.** The small streams that FFS did carry are refused too.

**Test.** `test_a_stream_in_ffs_is_refused_and_its_writer_goes_on` in `tests/bridge/test_harm.py`.
