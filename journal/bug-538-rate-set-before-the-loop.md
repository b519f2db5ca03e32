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
