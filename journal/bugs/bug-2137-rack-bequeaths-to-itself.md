# Bug 2137: a rack's stagers handed their reservoirs to each other

**Who found it.** Independent review and testing.

**How it showed.** SIGTERM to one row of four stagers lost up to all of their used samples, though the other row had room.

**Cause.** Heirs came from the leaver's own row, a leaver took bequests, and there was no receipt.

**Fix.** [A leaver refuses](../bequests-with-receipts.md), the giver asks other stagers in turn, and the leader names takers for every leaver. The same run loses 0 of 1,267.

**Cost.** A new message, `Inherited`.

**Test.** `test_a_row_with_nothing_unseen_finds_heirs_in_another` and `test_another_heir_gets_the_rest_and_no_sample_has_two_originals`, in `tests/protocol/test_farewell.py`.
