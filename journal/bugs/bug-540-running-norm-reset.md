# Bug 540: `RunningNorm` kept extremes that the script had reset

**How it showed.** A script loaded a fresh state between two batches. The moments began again, but the old minimum and maximum came back.

**Who found it.** Independent review and testing.

**Cause.** A trainer sent only extremes beyond the version's. Besides, a reset was not kept for a later batch if the next was lost:
any change of the count was taken for a forward pass, in a batch norm too, and no infinite value was kept.

**Fix.** A trainer sends every extreme that differs from the version's, and the version takes the most extreme that were sent. A count that has fallen shows a reset, and an extreme may be kept at infinity.

**Cost.** No format changes. If only some trainers reset, the others' batches in that one version count towards the extremes only where they beat the old ones.

**Test.** `test_a_reset_of_running_statistics_takes_effect` in `tests/system/test_script_changes_last.py`.

**Tried by a second tester.** If a trainer found the old extreme again after a reset, as a minimum of 0, it sent nothing, and the version took a peer's lesser one.
Now a trainer whose count has fallen sends all its extremes. Test: `test_an_old_extreme_that_is_found_again_after_a_reset_is_sent` in `tests/trainer/test_habits.py`.
