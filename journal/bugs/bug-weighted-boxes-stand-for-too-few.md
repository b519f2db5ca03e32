# Weighted boxes in a small ring stood for half of what was put

**Who found it.** Testing the fixes of [5107](bug-5107-chances-of-pairs-in-a-small-ring.md) and 7107, which caused it together.

**How it showed.** Eight paired boxes with weights of 8, in a ring of 9.5 boxes, at a keep rate of 1 / 16: the sum of 1 / `chance` was 0.51 of what was put in Python, and 0.57 in C. On real processes, with weights of 16, it was 0.41.

**Cause.** A box's balance took `wanted / keep_share` for what a put offered, which is the sum of its weights. But a put that loses its draw is not weighed, and counts as weights of 1. So winners seemed to stand for too much, and their `chance` was raised.

**Fix.** A weighted box's balance is in samples, whatever their weights (`feeder/shortfalls.py`). The real case now gives 0.97.

**Left.** A put of which nothing is wanted is in no balance. So where the keep rate leaves less than one ordinary sample of a put, some losers are still missed. That is by reasoning, and was not run.

**Test.** `test_weighted_boxes_stand_for_their_losers_whose_weights_were_not_read` in `tests/producer/test_room.py`, for Python and C.

**Cost.** None.
