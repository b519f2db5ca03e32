# N10: a run lost samples as `lagged` while the ring had room to spare

**How it showed.** On busy cores an attached run lost samples with no fault. Reading the rule showed that it could happen long before the ring was half full.

**Who found it.** The outside check; this part of it, the project's own developers.

**Cause.** The feeder guessed a ring's room as 64 MB or three steps. A rank really uses an eighth of its share, or all of it if that is set. So a run was cut off at 32 MB of a ring of gigabytes.

**Fix.** A rank states its room in word 39 of the header, in Python and in C, and a run may be behind by half of that.

**Cost.** A paused run makes the rank touch more pages, within its setting.

**Test.** `test_a_run_may_be_behind_by_half_of_the_room_that_the_rank_really_has` in `tests/fanout/test_claims.py`.

**What is left.** The check's ring has only 8 MB, so its case is as it was. To leave a laggard more than half would cost the other runs a burst of steps, and was not built.
