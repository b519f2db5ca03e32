# Bug 320: `ledger fate` denied a sample that was still in its ring

**How it showed.** While a node's feeder was away, the command said that the ledger had no such sample, and to check the numbers. `Ledger.fate` said `open`, and the sample was later used.

**Who found it.** Independent review and testing.

**Cause.** The command went by the open ranges, which a live run has only once a feeder is lost.

**Fix.** `Ledger.may_lack` also counts what a live run may not have heard yet. A rank beyond `simulation.ranks`, or an index beyond a step that is wholly on record, is still a mistake.

**Test.** `test_a_sample_that_may_still_be_in_its_ring_is_open_and_not_denied` in `tests/ledger/test_reading.py`.

**Tried by a second tester.** A rank beyond `simulation.ranks` may put, so it is no mistake if the ledger names it or it has left a note. `may_lack` denied its samples even then, and no longer does:
`test_so_is_one_of_a_rank_beyond_those_declared_if_anything_shows_that_it_runs`.
