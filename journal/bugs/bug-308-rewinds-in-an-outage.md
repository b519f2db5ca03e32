# Bug 308: a rank that rewound often in an outage lost its last counts

**How it showed.** With the keeper down, a rank ran 500 short episodes from step 0 and finished. Those after about the 130th were in no record and no open range.

**Who found it.** Independent review and testing. Simulator seed 900095 meets it.

**Cause.** An incarnation that found no slot in the ring was counted only in the rank's private memory, and the feeder closed the last one that it knew as finished.

**Fix.** The ring's header has room for 120 such incarnations, each with its tally, and says how many there were in all. Once the rank has ended, the feeder writes them down.
If there were more, it writes `Started`, which gives the rank an open range. Both libraries do this.

**Cost.** The ring's layout is now `HEADRNG5`, so ranks and feeders must be upgraded together. A mismatch is refused, as before.

**Test.** `test_it_ends_while_incarnations_still_wait_for_a_record` in `tests/protocol/test_full_ring_table.py`, `test_a_rank_that_rewinds_with_no_slot_left_is_counted_and_then_in_doubt` in
`tests/producer/test_unheard_starts.py`, and seed 900095.

**Tried by a second tester.** When more than 120 waited, the last that fitted was called `finished`, though it had been rewound. Seeds 7 and 7303 of the check from outside showed it (L6).
The header now also keeps the tally of the very last, which gets the ending. The layout is `HEADRNG6`. The test is `test_only_its_last_incarnation_is_called_finished`, and the second of those above for C.
`test_the_ending_is_that_of_the_last_incarnation_however_many_had_no_record`, in the same file as that, shows it for both.
