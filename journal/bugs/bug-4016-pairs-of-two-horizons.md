# Bug 4016: a resume mixed pairs of two horizons

**How it showed.** After a job with `target_after=1`, one with 5 had both in every batch, and its model learnt 3.

**Who found it.** Independent review and testing.

**Cause.** A cut sample's schema had only its fields and attributes.

**Fix.** It also states `target_after` and the halo. Saved samples that differ from the fresh ones only in these are left out of replay and evaluation, `status` says so, and their files are kept. With no fresh sample, as in `SavedSamples`, the latest save decides. The same model now learns 5.00.

**Options and wrong guesses.** Batches of their own, as for another tile, would not do: nothing in such a batch tells a script its horizon, so the model would still learn a blend.

The first fix had six faults, which independent testing found within the hour. Two lost saved samples.

| Fault | Now |
|---|---|
| It asked only at the close whether a file had outdated samples. After horizons of 1, 5 and 1, it deleted the first job's file unread. | What was left out of each file is noted, and read again when its like comes. |
| With two members of different horizons, the first fresh sample outdated the other's past, which was then deleted too. | The same |
| Saved pairs of format 6 became a shape apart, so each evaluation was of the old steps or of the new. | They take the fresh samples' meaning. |
| `SavedSamples` still mixed the horizons. | It goes by the same rule. |
| A new model was served the undone pairs before any fresh one had come. | They wait for the first of their kind, or for the drain. |
| An era kept the weight of what was left out, so its other kind was replayed 19 times too often. | It loses that weight. |

**Cost.** A change in the very job that upgrades a run cannot be seen. Members that differ only in their horizon get the sentence in `status` at each resume, though nothing stays left out.

**Test.** `test_saved_samples_that_only_look_like_the_new_ones_are_left_out_and_kept`, in `tests/histories`.
