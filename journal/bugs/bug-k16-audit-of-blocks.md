# Bug K16: the audit misjudged P1 both ways

**How it showed.** It failed a rank that lost its core in a call's first microseconds. And it passed a block that ended after the run had closed, or with no feeder there.

**Who found it.** The project's own developers.

**Cause.** A wait that began before the first reading of the kernel's count was in no difference of two readings. Blocks reached the audit only through a feeder, and hanging up was not timed at all.

**Fix.** A reading is no work, so a first reading that takes long is excused as a freeze is ([bug 321](bug-321-frozen-rank.md)). Hanging up is timed. A rank that was blocked for over 500 ms says so in `logs/overruns` as it closes, and readers of the ledger take that in.

**What is left.** A rank that has no feeder and never closes, or that does not share the reader's directory, is known only as an open range.

**Cost.** One small write, by a rank that has already broken P1.

**Test.** `test_a_wait_or_freeze_before_the_first_reading_is_excused_once` and `test_a_block_that_no_feeder_hears_of_fails_the_audit` in `tests/producer/test_stopwatch.py`.

**Tried by a second tester.** A C rank that was given a relative run directory, and changed directory before it closed, did not write its line in the run directory, so the audit passed. The library now resolves the path as it opens.
`test_a_block_that_no_feeder_hears_of_fails_the_audit` now changes directory too.
