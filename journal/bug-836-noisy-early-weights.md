# Bug 836: weights correct an overload's first 30 s poorly

**How it showed.** In the simulator, an early burst left a bias of 0.14 after weighting, where it had left 0.04. Totals stay within 4%.

**Who found it.** An independent tester.

**Cause.** The fix of [bug 801](bug-801-light-load-is-shed.md). A backlog that has waited for 30 s is thinned to a small share, so a few samples stand for all of it.

**Fix.** None yet. 801's fix is kept, as that bug lost half of a light load.

**Test.** `tests/known/admitted/weights_correct_an_early_burst_poorly.py`, which is expected to fail. The burst's test in `tests/simulator/test_fair_over_time.py` now begins at second 36, so it does not show this.
