# Bug 2104: after many ranks had put NaN, the close saved nothing

**Who found it.** Independent review and testing.

**How it showed.** With 256 guilty ranks and 77,000 blocks, the stager was silent for 15 s at the close and was declared lost.

**Cause.** `SpoiltScores.sweep` went through the reservoir once for each guilty rank, in one turn.

**Fix.** One chore goes through the held-out samples, and through the used ones only if it finds a tainted one. The save waits for it, for a quarter of its time at most. The search for untainted samples for a batch has a bound too.

**Cost.** None.

**Test.** `test_the_search_for_spoilt_samples_is_one_chore_however_many_ranks_are_guilty`, in `tests/stager/test_sweeps.py`.
