# Bug 8102, and K73: `best` was refused after a pause, a `forget` or a resume

**How it showed.** `export --best` exited with 2 for the rest of the run, and blamed a resume even where there had been none.

**Who found it.** Independent testing. The project's own guide admitted it for resumes.

**Cause.** Every new panel began a series, and `choose` refused whenever the kept checkpoints were of two.

**Fix.** A version with no link is put on [the run's one scale](../one-scale.md), and the refusal is gone.

**Cost.** Across such a seam the choice is rougher: that entry has the numbers. Series that format 8 left are ranked by their grades as they are, each of which began as a held-out loss.

**Test.** `test_checkpoints_with_no_samples_in_common_are_on_one_scale`, which replaces the test of the refusal, and `test_forgetting_spoilt_samples_is_not_taken_for_learning`, in `tests/stager/test_comparing.py`.
