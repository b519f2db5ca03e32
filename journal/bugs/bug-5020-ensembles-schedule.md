# Bug 5020: an ensemble's schedule ended with its first member

**How it showed.** With `--members 6` and no `ranks` in run.toml, `ProgressLR` was at its end after one member, and the other five were trained on at a rate of 0.

**Who found it.** Independent testing.

**Cause.** The leader knew the ensemble's size only from run.toml. With it, every member that had begun counted as whole, so the schedule still ended as the last wave began.

**Fix.** The launcher notes the size in the run's directory, and feeders send it with their records. The step in a decision is the mean over all members: the furthest for those that have finished, and the latest for those that run.

**Options and wrong guesses.** Keepers could have read the note, but in a job of their own they may start before it is written. The first fix counted a failed member as whole, so one that was run again was trained on at a rate of 0, as independent testing found. It now counts for nothing, and if it is never run again the schedule stops short of its end.

**Cost.** Two numbers in each event batch, and one in the log state for each running member.

**Test.** `test_an_ensembles_step_is_the_mean_of_all_its_members`, in `tests/protocol/test_annotation.py`.

**An ensemble of unknown size,** started by hand, still went by its furthest step. No mean over an unknown number can be right, so `ProgressLR(steps=)` is refused there, at the first `step`.
The constructor would be too early, as a launcher in another job may not have noted the size yet. The cost: a trainer whose copy of the run's directory lacks that note needs `simulation.ranks`.
Test: `test_a_schedule_by_steps_is_refused_in_an_ensemble_of_unknown_size`.
At first it also refused an attached run, as independent testing found: the note is in the first run's directory.
