# Bug 325: `tensorboard --watch` missed the run's end

**How it showed.** Its last points showed samples in flight and an old commit, of a run that had closed with neither.

**Who found it.** A tester from outside.

**Cause.** A figure was written only if the version had grown, and the close makes no version.

**Fix.** A figure is also written when it has changed.

**Cost.** A version may have several points.

**Test.** `test_tensorboard_gets_the_figures_that_change_with_no_new_version` in `tests/watch/test_history.py`.
