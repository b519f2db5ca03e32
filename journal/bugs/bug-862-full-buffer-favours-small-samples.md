# Bug 862: a full buffer of huge samples favoured the small ones (fixed)

**How it showed.** The first test of shortlists offered twice the intake to a buffer of about 30 samples, with nothing shed at the source. Small samples were used at 0.665 for a share of 0.625.
A reservoir of about nine had the same fault: it replayed large samples at 0.090 for a share of 0.125.

**Who found it.** The project's own developers.

**Cause.** Blocks were evicted until the rest fitted, so whether one stayed depended on its own size.

**Fix.** Both now count each size class's samples, and hold its share to that: see [huge samples](../huge-samples.md#the-mix-of-sizes-in-a-small-buffer).
An earlier fix, which judged each block as if it were the largest, gave the opposite bias in a real run.

**Test.** `tests/stager/test_sizes.py`, and the first workload in `tests/stager/test_shortlist.py`.
