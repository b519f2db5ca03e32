# Bug 2107: SIGTERM ended a save that was under way

**Who found it.** Independent review and testing.

**How it showed.** One SIGTERM during a save of under a second left 54 of 1,280 samples.

**Cause.** `Parting` ended at once in a run that was closing.

**Fix.** It stays until the run has closed, or the save's time is up. If the keepers have gone, it stays only for the save.

**Cost.** SIGTERM may take `carry_over_s` on a disk that hangs.

**Test.** `test_it_finishes_a_save_that_is_under_way`, in `tests/protocol/test_farewell.py`.
