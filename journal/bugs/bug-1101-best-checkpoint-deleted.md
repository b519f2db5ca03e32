# Bug 1101: the third job of a chain deleted the best checkpoint

**How it showed.** The best of the first job went, for checkpoints of later jobs with held-out losses over a thousand times higher.

**Who found it.** Independent review and testing.

**Cause.** Each job's checkpoints were a series that could not be compared with another. The two that were protected were the bests of the two latest series.

**Fix.** The run has [one scale](../one-scale.md), and `best`, the listing and the thinning share one ranking. Where that rests on an estimate, the lowest held-out loss is kept as well.

**Cost.** That can take one of the 16 places. The log state keeps each compared version's loss, and the lowest grade.

**Test.** `test_the_first_jobs_best_outlasts_any_number_of_worse_jobs` and `test_across_a_seam_the_lowest...`, in `tests/stager/test_comparing.py`.
