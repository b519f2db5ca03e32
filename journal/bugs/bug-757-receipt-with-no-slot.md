# Bug 757: the receipt of a put that got no slot never turned staged

**How it showed.** A rank filled its ring's table before its feeder listened, and waited for its last receipt before closing. It waited for ever. Other puts that keep nothing do turn staged.

**Who found it.** Independent review and testing.

**Cause.** Such a put is only added to the header's tally, so it has no entry for the feeder to mark.

**Fix.** In Python and in C, the receipt keeps how far the tally had come, and turns staged once the header says that the ledger has that much.
If the put's incarnation itself still waits for a slot, that is the tally before it. To say true at once would let the rank close before any feeder has its ring.

**Cost.** None: the feeder already wrote those two words.

**Test.** `test_a_put_that_got_no_slot_turns_staged_once_the_ledger_has_its_count` in `tests/producer/test_limits.py`. The test before it asserted that such receipts stay false, and now asserts that they all turn.
