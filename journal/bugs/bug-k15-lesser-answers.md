# K15: a lot's count was below its indices, and a loss named the wrong feeder

**How it showed.** After a crash left out a step's earlier box, `lots()` gave a `count` below the indices in `fates()`. If two feeders in a row died within one chunk, all that both had sent was lost in the second's name.

**Who found it.** The project's own developers.

**Cause.** `count` was the sum of the known puts, and the observer's check had been loosened to allow it (W11). A chunk had room for only one sender.

**Fix.** `count` reaches to the last index on record, and the observer requires just that. A feeder that inherits a chunk first saves the last sender and how far it got, in the slot's spare words.
They hold five, which is enough for six feeders that each send part of one chunk. For needless ranges, see [bug 309](bug-309-second-process-of-a-rank.md).

**Cost.** Where a lot has a gap, the counts of `lots()` add up to more than `totals()` has on record.

**Test.** `test_a_lot_reaches_to_its_last_index_though_a_crash_left_out_an_earlier_put` in `tests/ledger/test_several_puts.py`, and
`test_each_of_several_feeders_that_die_within_a_chunk_is_named_for_what_it_sent` in `tests/producer/test_ring.py`.
