# `forget` took a rank that had opened late for a repeat

**How it showed.** Two ranks blew up, and one of them had opened its `Producer` 6 s after the other. Only the other did those steps again, in the next job or after a rewind. `headrace forget` said that both had, and 288 of 608 bad samples stayed.

**Who found it.** Independent testing of the fix of [1106](bug-1106-forget-deletes-an-added-ranks-repeat.md), which brought it.

**Cause.** A life that the ledger had heard of in a later segment counted as a later attempt, even if its start and rewinds were those of the bad one.

**Fix.** Segments count only if neither a number nor a rewind sets the repeat apart (`_follows` in `client/forget_orders.py`).

**Test.** `test_a_rank_that_was_only_heard_of_late_has_no_repeat`.

**Cost.** None.

**Left.** Between starts with no number, or the same, segments still decide. And a rank that the last start lacks is spared if it had repeated those steps itself, and got further than all others. Both keep too much, and the command names those ranks.
