# Bug 862: a full buffer of huge samples favours the small ones (open)

**How it showed.** The first test of shortlists offered twice the intake to a buffer of about 30 samples, with nothing shed at the source. Small samples were used at 0.665 for a share of 0.625.

**Who found it.** The project's own developers.

**Cause.** Blocks are evicted until the rest fit, so whether one stays depends on its own size.

**Fix.** Judging each block as if it were the largest mends this case, and gave the opposite bias in a real run: see [huge samples](../huge-samples.md#wrong-guesses). It was undone.

**Test.** `tests/known/samples/a_full_buffer_of_huge_samples_favours_small_ones.py` has that workload and its limit, and is expected to fail.
