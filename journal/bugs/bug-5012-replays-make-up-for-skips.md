# Bug 5012: replays made up for `skip()`

**How it showed.** A loop skipped the batches of a bad stretch. The 40 samples of it that slipped through in other batches then became half of all replays, and other replays said that their chance was 0.23 under a light load.

**Who found it.** Independent review and testing.

**Cause.** The buffer told `ReplayWeights` of every drop, so `skipped`, `non_finite`, `fatal` and `too_old` all counted as thinning, whose survivors stand for the rest.

**Fix.** Only `thinned` and `buffer_full`, which are random, are told. Any other sample counts as kept, so its stretch's weight is what it would have been had it been used.

**The wrong guess.** The first plan took a skipped sample out of both tallies, as a handover does. Under overload that subtracts one noisy estimate from another, and a stretch with five survivors gets a weight that is mostly noise. It was not built.

**Cost.** A stretch that `max_age_s` cut is no longer made up for. That setting says that old samples are not wanted.

**Test.** `test_samples_that_were_not_wanted_are_not_made_up_for` in `tests/stager/test_replay_weights.py`, for each of the four reasons, with and without a keep rate.
