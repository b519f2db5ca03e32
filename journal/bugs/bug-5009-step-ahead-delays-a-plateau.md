# With `step_ahead`, a plateau's cut came a version late

**How it showed.** Independent review and testing. The weights were not plain Lightning's.

**Cause.** With that option the plateau was stepped after the optimizer, which may have stepped during the backward pass.

**Fix.** It is always stepped before the optimizer.

**Cost.** With a plateau that steps less often than each version, `step_ahead` takes the ordinary step, and the log says so.

**Test.** `test_a_plateau_is_given_what_lightning_alone_gives_it`.
