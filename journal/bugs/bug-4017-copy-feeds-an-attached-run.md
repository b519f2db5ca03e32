# Bug 4017: a copy of a run fed the run that was attached to the original

**How it showed.** The attached run trained on all 640 samples of the copy's simulation.

**Who found it.** Independent testing.

**Cause.** The links in `attached/` are copied with the directory, and a feeder served whichever it found.

**Fix.** It serves a run only if that run's `attached-to` leads back to its own directory. `status` and the count of attached runs go by the same.

**Cost.** None.

**Test.** `test_a_copy_of_the_first_run_has_none_attached`, in `tests/fanout/test_attaching.py`.
