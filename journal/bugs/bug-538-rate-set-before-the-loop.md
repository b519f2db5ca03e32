# Bug 538: a rate that was set before the loop was ignored on a resume

**How it showed.** A script made its `Trainer`, set the rate, and looped. A new run used that rate, though its ledger named the constructor's. A resumed run kept the old one.

**Who found it.** Independent review and testing.

**Cause.** The script's settings and its fingerprint were taken only in the constructor.

**Fix.** If they have changed when the first loop begins, they are taken again. A schedule that has only gone on, as by loading a checkpoint, is no change:
a trainer that restarts in that way is admitted beside its peers, as before.
A group's setting that is an `Enum`, or a dictionary of plain values, was not taken at all, so a resume ignored a change to it too. Now it is.

**Cost.** Such a script makes the trial steps twice. Trainers that set different rates there are refused at once.
An older run of such a script, or with such a setting, gets one more entry in `Ledger.hyperparameters()` when it is resumed.

**Test.** `test_a_rate_that_is_set_before_the_loop_is_the_scripts_setting` in `tests/system/test_script_changes_last.py`, and
`test_a_rate_that_is_set_before_the_loop_takes_effect_on_a_resume`, `test_a_schedule_that_is_restored_before_the_loop_is_no_other_setting` and
`test_a_resume_takes_a_setting_that_is_an_enum_or_a_dictionary` in `tests/trainer/test_habits.py`.

**Tried by a second tester.** The fix broke scripts that make their `Trainer` and then load a checkpoint of their own. Unless both the optimizer and a PyTorch scheduler were loaded,
the rate that the run had come to was taken for the script's first: a restarted trainer was refused, and a resume silently went on at a wrong rate.
That befell the optimizer or the scheduler loaded alone, a scheduler of the user's, a rate that a step hook moves, and an optimizer that counts in its groups.
Now PyTorch's load hooks show what was only loaded (`trainer/optimizer/loads.py`), and that is no new setting where something moves it.
A new run that begins from another's checkpoint in that way has the constructor's settings in its ledger, as it had before the fix.
Test: `test_a_checkpoint_that_is_loaded_before_the_loop_leaves_the_run_on_its_schedule` in `tests/trainer/test_habits.py`.

**Still open, and new with the fix.** A script that sets a scheduled rate after making its `Trainer`, and on a resume then loads a checkpoint over it, goes on from the constructor's rate
(`tests/known/training/rate_set_before_a_checkpoint_is_loaded_is_forgotten.py`). The settings would have to be taken, with their trial steps, in the middle of the script's load. That was not tried.
The fix stays, since the old bug needed only the first of those two habits.

**Tried by a second tester, again.** Real resumes had the right rate at every version: `OneCycleLR` with both parts loaded or the optimizer alone, warm restarts with the optimizer alone, and a `ChainedScheduler` loaded alone.
## A checkpoint that is loaded over that rate

**What the fix had caused.** A script set a scheduled rate after making its `Trainer`, and on a resume loaded its own checkpoint over it. The run went on from the constructor's rate, in silence.

**Fix.** The load hook notes that settings were overwritten. If a scheduler or a step hook may move them, the loop raises before it joins, and says to set the rate before making the `Trainer`.
To honour the rate, the trial steps would have to run in the middle of the script's load, when its scheduler may be loaded already and the state that it passes may share the optimizer's tensors.

**Cost.** Such a script has to move one line. So has a new run that sets a rate there and then loads another's checkpoint, although that rate would never have been used.

**Test.** `test_a_checkpoint_that_is_loaded_over_a_scheduled_rate_that_was_set_is_refused` and the one after it, in `tests/trainer/test_habits.py`.

**Tried by a second tester.** The tests of the refusal pass. The same habit without a scheduler got a restarted trainer refused, which is [bug 766](bug-766-loaded-moments-refuse-a-restart.md).
