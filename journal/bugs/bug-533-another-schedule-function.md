# Bug 533: a resume with another schedule function kept the old rate

**How it showed.** `MultiplicativeLR` with a milder factor went on from the old one's rate, a hundred times too low.

**Who found it.** An independent tester.

**Cause.** Two scripts' schedules were compared by their `state_dict`, which has no function.

**Fix.** The functions of `LambdaLR`, `MultiplicativeLR` and `ProgressLR` are compared by their values, at about 90 places (`trainer/optimizer/schedulers.py`).

**Cost.** Each such function is called that often as a `Trainer` is made.

**Test.** `test_nothing_of_the_old_schedule_outlasts_a_resume_with_another` in `tests/trainer/test_like_pytorch.py`.

**Tried by a second tester.** Calling the functions ahead of time broke three things that had worked. A function that switched something on at step 5,000 did so at the start.
One that drew random numbers later on, or read Lightning's `global_step` after a checkpoint, got its trainer refused. And a bound method was not compared at all.
They are now called with a fixed seed and with Lightning's counters at that step. One that can be seen to do more than compute (`trainer/optimizer/side_effects.py`) is called only at the first four steps, so a later difference in it goes unnoticed.
An effect that is hidden deeper, as in a property, is still set off. An older run's schedule is no longer replayed, which had put `ProgressLR`'s progress back.
The tests are at the end of `tests/trainer/test_like_pytorch.py` and of `tests/system/test_frameworks_as_alone.py`.

## Functions with side effects

**Fix.** Such a function is now compared by its values too, from a copy that can reach nothing (`trainer/optimizer/dry_run.py`). The copy has the same code, with copies or stand-ins for all that it names.
Comparing the code itself was rejected: a function that closes over a trainer's name, to print it, would have had that trainer refused.

**Cost.** About 90 more calls, of the copy, as a `Trainer` is made. An older run keeps its schedule at its first resume, as its values were not noted.
If a copy raises on some trainers only, in a branch that only they take, they are refused as having other settings.

**What is left.** A value that passes through a library other than `math`, `bisect` and NumPy's elementary functions is unknown to the copy, since that call might be the side effect. Two such functions still pass for the same.

**Test.** `test_a_function_with_side_effects_that_differs_only_later_is_another_schedule` and the one after it, in `tests/trainer/test_like_pytorch.py`.

**Tried by a second tester, again.** Of 19 usual ways for one trainer alone to report from its schedule, nine raised in the copy and got that trainer refused, among them a progress bar, `float(loss)` and `"%.3f" % loss`.
A stand-in now converts to a number, and a function that fails inside the copy gives a stand-in. And all that the function named was copied for each call: 39 s for an array of 400 MB.
It is now copied once, and an array over 64 MB is shown read-only. A statement of the schedule function's own that raises on some trainers only, such as a write past the end of a table, still gets them refused: move it into a function.
The tests are `test_a_trainer_whose_schedule_reports_is_admitted_beside_one_whose_schedule_does_not` and the one after it.
`tests/known/training/schedule_that_raises_on_one_trainer_gets_it_refused.py` shows what is left. Fingerprints are compared whole, so a value that is unknown cannot be let match any other.

**Ended** by [resuming](../resuming.md). Its tests are now in `tests/trainer/test_resumed_schedule.py`.
