# Bug 527: Lightning's plateau was one validation behind

**How it showed.** A `ReduceLROnPlateau` that stepped by epoch was given the validation of the epoch before. For a metric logged by step and by epoch, it was given the last batch's value and not the mean.

**Who found it.** A tester from outside.

**Cause.** It was stepped with the epoch's last version, which is decided before the validation runs.

**Fix.** Each trainer sends the value that Lightning would have used with its next gradient, as `plateau/NAME`. A hook steps the plateau just before the optimizer takes that gradient, so a lone trainer's weights are those of Lightning alone. Trainers whose epochs end at other versions each send their latest value.

**Cost.** One of the 16 metrics in those versions. With such a plateau the optimizer has a step hook, so the mean gradient is copied before the step. The cut shows in the rate one version later than in Lightning alone; with `step_ahead`, which steps before any metric is known, it also takes effect one version later.

**Test.** `test_a_plateau_is_given_what_lightning_alone_gives_it` in `tests/system/test_frameworks_as_alone.py`.

**Every resume lost one step of the plateau,** as independent review suspected. The guess was that it took a stop between a validation and the next version. But an epoch is N of the trainer's own batches,
so after any resume the next multiple of N comes before the first validation. A trainer that has missed versions and has not yet validated now does so when a plateau is due and lacks its value.
Owing the step until a value came was ruled out: the next step would be given the same value, and count it as no progress.
It costs one validation, which callbacks see, in a trainer that resumes or joins. Test: `test_a_plateau_misses_no_step_at_a_resume_within_an_epoch`.

**What is left.** An epoch's mean of a training metric ends with the process that summed it, and no validation gives it again.
And a resume from just the version at which the plateau was due. The first fix validated there too, before any batch, and independent testing showed that a callback which watches a training metric then raised at every start.
Leaving out Lightning's own callbacks would not help a script's hooks, so that half was undone: `test_a_resume_does_not_validate_before_it_has_trained`.

**Closed.** A step with no value is owed, and a training epoch's value is refused: see [the frameworks' entry](../frameworks-told.md).
