# Bug 5107 (N99): pairs from a small ring stood for a third of those offered

**Who found it.** The project's own documents.

**How it showed.** With pairs of 1 MB in a ring of 3 MB and a late feeder, the sum of 1 / `chance` was 0.29 to 0.35 of what was offered.

**Cause.** A put that won its draw, and then found no room for itself or its target, was in nobody's odds.

**Fix.** From such a loss on, the feeder makes the box's samples stand for all that it offers (`feeder/shortfalls.py`). The sum is now 0.98. [The design](../small-rings.md) has the options, and the parts of N99 that are left.

**Test.** `tests/producer/test_room.py`, for Python and C.

**Cost.** The weights vary more. In the ring, a put that lost its draw has odds of 0.
