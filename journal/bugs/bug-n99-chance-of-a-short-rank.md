# N99: `chance` was a count, for a rank that was short of room

**How it showed.** Behind a late feeder, the sum of 1 / `chance` was 0.3 to 0.8 of what was offered.

**Who found it.** The project's own developers.

**Cause.** Whether a put found room was settled by what earlier steps still held, and by no draw. Steps in which nothing fitted had no sample to stand for them.

**Fix.** [One share](../one-share.md), which is fixed before the step, and which the ring can keep up.

**Cost.** A lumpy overload keeps about half as many samples.

**What is left.** A ring that holds only a few copies of an array still [cuts puts that have won](../true-chances.md#a-ring-that-is-empty-after-each-cut-n99).

**Test.** `test_the_chances_of_a_large_array_among_small_boxes_add_up_as_theirs_do`, for Python and C.
