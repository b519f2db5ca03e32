# Bug 534: a scheduler was cut off from the buffer that it annealed

**How it showed.** The buffer stayed at its first value for ever, with no word.

**Who found it.** An independent tester.

**Cause.** Loading a scheduler's state replaces its attributes by copies, and the constructor's trial ends with a load.

**Fix.** After a load, a scheduler of the user's gets the model's tensors and the optimizer's groups back (`Links`, in `trainer/optimizer/schedulers.py`). So it does any other tensor or dictionary that has the loaded value already, or that it has been seen to change in place, which is then filled.
Filling them all was tried first, and overwrote a script's constants.

**What is left.** A trainer that joins cannot tell a dictionary outside the model that is first annealed after the trial's steps from a constant that was exchanged for another. It takes a copy, as before. Keep such values in a buffer.

**Test.** `test_a_scheduler_keeps_hold_of_what_it_anneals_through_the_trial_and_a_load` in `tests/trainer/test_like_pytorch.py`.

**Tried by a second tester.** A user's scheduler with a dictionary named `_schedulers` crashed the constructor. And on a resume with other settings, one that held a group of the optimizer was replayed on a copy of it, so the rate was wrong.
Both are mended: `test_a_schedule_of_the_users_making_is_replayed_on_a_resume_with_another_factor`. A replay still does not move a buffer of the model.

## Annealing that begins late

**Fix.** A trainer that joins cannot tell, but those that took the steps can. A version's state now lists the places at which a user's scheduler has never exchanged its dictionary or tensor for another.
A load fills the script's own objects there (`Links.give_back`). A replay works the list out anew. That ends what is called left above.

**Cost.** The state of such a scheduler has one more entry, and each update walks its attributes twice.

**Test.** `test_a_trainer_that_has_not_seen_the_annealing_gets_its_values_and_keeps_its_constants` in `tests/trainer/test_like_pytorch.py`.

## Older runs (partly open)

**How it showed.** An older run's state has no list. If its annealing began after a resume, a trainer that joined later kept the first value, while the others annealed theirs. The project's own developers reproduced that.

**Fix.** The first update after such a state begins the list, with the places that still have the values that the script gave. A list that has become empty is now saved too, so that it is not begun again.

**Test.** `test_annealing_that_begins_after_an_older_run_is_resumed_reaches_a_trainer_that_joins`, in the same file.

**What is left.** If the annealing had begun before the upgrade, the script goes on reading the first value, as it did in the older run. Any change to the first rate mends it, since the schedule is then replayed.
Replaying every such run's schedule was tried. It mended a ramp by steps. But it ran a scheduler's side effects again, and it overwrote a constant of a script whose scheduler had exchanged that by the loss, as past losses are not known.
That would give a wrong answer to an unchanged script that now gets the right one, so it was not kept. `tests/known/training/older_run_that_has_annealed_stays_cut_off.py` shows the case.

**Tried by a second tester.** An older state was resumed at each of steps 0 to 8, with a joiner at each step from there to 9, and a peer that went back to the older state. These were replicas in one process.
All three always had the same digest, and their scripts read the same values. Those were the annealed ones if the resume came before step 5, and otherwise the first, which is the part that is left.

**Ended** by [resuming](../resuming.md). Its tests are now in `tests/trainer/test_resumed_schedule.py`.
