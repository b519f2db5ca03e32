# Bug 549: a resume at another rate cuts the rate of a script's own plateau

**How it showed.** A scheduler of the script's own worked a loss out from the weights, and halved the rate if that had not fallen for six steps. It had always fallen.
Resumed after 28 versions with a rate of 0.005, the run trained at 0.0003, with no error. The cut grows with the number of versions.

**Who found it.** A second tester.

**Cause.** A replay steps the scheduler once for each version while the weights stand still, which looks like a long plateau. Only `ReduceLROnPlateau` and its subclasses are spared.
Before the fix of [bug 547](bug-547-own-schedule-at-a-new-rate.md), this script was not replayed, and went on at 0.005. By reading, one whose scheduler had other settings, or the rate in its state, was replayed already.

**Fix.** None was tried. That of 547 was kept, since a scheduler that only counts steps is likelier than one that watches the weights.
A replay of an unchanged scheduler could be taken back if it does not arrive at the saved state.

**Cost.** None.

**Test.** `tests/known/training/own_plateau_is_cut_by_a_resume.py`, which is expected to fail.

**Ended** by [resuming](../resuming.md). Its tests are now in `tests/trainer/test_resumed_schedule.py`.
