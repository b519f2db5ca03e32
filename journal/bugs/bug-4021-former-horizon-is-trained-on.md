# Bug 4021: pairs of a former horizon were still trained on

**How it showed.** After a resume from `target_after=1` to 40, beside a kind with no target, 850 old pairs were applied before the first new one came. A stager that restarted after the stream's end trained on old pairs alone.

**Who found it.** Independent review and testing.

**Cause.** A stager learnt the present meaning only from a fresh sample of its own.

**Fix.** A feeder's event batches name the meaning of each pair or halo as it is put, the leader's record keeps the job's first 32, and assignments carry them. A stager that holds saved pairs whose meaning nobody has told yet waits up to 3 s with its first batch.

A kind that a job first puts later than that is replayed with its saved meaning until then.

**What failed.** To hold saved pairs back until a fresh one comes was rejected on paper: a kind that the job never puts would not be replayed until the drain.

**Cost.** One field each in an event batch, the log state and an assignment, and that wait. If the only stager is lost with every sample of the new meaning, training on has nothing left, and the job fails.

**Test.** `tests/histories/test_histories.py`: `test_a_stager_with_no_fresh_pair_goes_by_what_was_put`.

## The second attempt

**Fix.** When the 3 s are up, the saved pairs of a kind that has not been put are left out, as outdated ones are: their files are kept, and read again once the kind is put or the stream has ended. Until then the stager serves no batch, also if its load came late.

**Cost.** What was rejected above is now accepted: a kind of pairs or halos that a job never puts is not replayed or evaluated until the drain, and `status` says so. A rank may declare a kind at any time, so no rule has both, and a wrong target is the worse.

**Test.** `test_saved_pairs_are_not_served_before_their_kind_is_put`.
