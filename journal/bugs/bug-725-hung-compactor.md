# Bug 725: a hung compactor was never replaced

**How it showed.** With the compactor stopped, nothing was compacted or logged for as long as that keeper led.

**Who found it.** The project's own developers.

**Cause.** The keeper waited for its answer with no limit.

**Fix.** One that has had under 0.1 s of processor time in 30 s is ended, with a line in the log, and another is tried. A slow one is left alone.

**Cost.** None.

**Test.** `test_a_compactor_that_hangs_is_ended_and_a_slow_one_is_not` in `tests/keeper/test_compactor.py`.
