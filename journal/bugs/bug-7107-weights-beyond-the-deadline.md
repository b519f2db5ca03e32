# Weights blocked a step beyond its deadline (7107)

**Found by** independent review and testing.

**How it showed.** 24 puts of 4,000,000 weighted rows took 1.3 to 1.7 s of a rank's processor time in every step, in Python and in C.

**Cause.** Every weight of every put was read with no look at the clock, also for a put that was late or had lost its draw. The limit on a put's weighted samples bounded one put, and not a step. One weight for a whole put was repeated for each sample, so even a put that followed a no from `wants` cost time by its size.

**Fix.** Weights are read in slices of 32,768 under the deadline, and lists are converted slice by slice. A put that is late, or will lose its draw, is not read: it keeps nothing, and counts as a weight of 1. To read the losers until the deadline would also have held the 500 ms, but they would have used up the time of later winners, which no `chance` allows for. One weight for a whole put costs the same at any size.

Up to 256 weights are always read, since that takes about as long as to record the put. Small puts so keep their true demand.

**Cost.** A wrong weight among more than 256 goes unnoticed in a put that is dropped anyway. Such a put's drops are divided between `keep_rate` and `deadline` as if every weight were 1.

**Tests.** `test_the_weights_of_a_late_put_are_not_read` in `tests/puts/test_mistakes.py`, for both clients, and `test_weights_that_are_read_in_slices_reach_their_samples` in `test_weights.py`.
