# Bug 306: an export had one version's weights under another's number

**How it showed.** A live run committed again while `export` was opening the checkpoint. It wrote the newer weights, and printed and stored the older number.

**Who found it.** Independent review and testing.

**Cause.** `Source.checkpoint` went on to a later commit without saying so.

**Fix.** It returns the commit with the bytes. The export takes its number from that, and so does `Ledger.committed` after `state_dict`.

The first form of this fix made a cycle of references, so each `Ledger` kept DuckDB's threads until the next full collection. DuckDB 2 starts 128 on 32 cores, and one worker of the tests
reached 15,767. The cycle is gone, and those threads are held to the reader's own limit.

**Test.** `test_a_checkpoint_that_is_replaced_while_it_is_read_gets_the_newer_ones_number` in `tests/ledger/test_reading.py`.

**Tried by a second tester.** On a live run, `state_dict()` gave version 19's weights, and `audit()` then changed `committed` to 144. A second `state_dict`, as for the optimizer, gave version 144's.
Now the audit leaves `committed` alone, and a ledger of a run that has not closed keeps the first checkpoint that it gives out, at the cost of its memory.
`test_a_ledger_of_a_live_run_keeps_to_the_checkpoint_that_it_has_given_out` shows it.
