# Ghosts were counted into the domain (2113)

**Found by** independent review and testing.

**How it showed.** With `domain = true` and `ghosts`, no pair arrived: all were `piece_missing`.

**Cause.** The domain was the arrays' whole shape, and ranks' rows had no ghosts of their own.

**Fix.** The domain is the shape less the ghosts, and each rank reads ghosts around its rows. See [the design](../replay-only-reads.md).

**Test.** `test_ghosts_are_no_part_of_a_domain`.

**Cost.** None.
