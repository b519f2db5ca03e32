# Bug 3106: `status` counted four ranks that put NaN, however many did

**Who found it.** Independent review and testing.

**How it showed.** Seven ranks were reported as "rank 1, rank 2 and 2 more", and at times the first was not among those named.

**Cause.** A stager sent its first four guilty sources and no total. Their step was that of their trial.

**Fix.** It sends the number of ranks too, and each source's first step that was refused. Stagers may know of different ranks, so the report says "at least". The puts that killed trainers were cut in the same way, and are now given as examples.

**Cost.** One more field in a stager's metrics.

**Test.** `test_status_names_the_ranks_from_the_one_that_was_first`, in `tests/stager/test_non_finite.py`.
