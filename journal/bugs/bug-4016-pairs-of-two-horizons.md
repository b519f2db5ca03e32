# Bug 4016: a resume mixed pairs of two horizons

**How it showed.** After a job with `target_after=1`, one with 5 had both in every batch, and its model learnt 3.

**Who found it.** Independent review and testing.

**Cause.** A cut sample's schema had only its fields and attributes.

**Fix.** It also states `target_after` and the halo. Saved samples that differ from the fresh ones only in these are left out of replay and evaluation, `status` says so, and their files are kept. With no fresh sample, as in `SavedSamples`, the latest save decides. The same model now learns 5.00.

**Options and wrong guesses.** Batches of their own, as for another tile, would not do: nothing in such a batch tells a script its horizon, so the model would still learn a blend.

**Cost.** Saved samples that state neither, such as all of format 6, are replayed in batches of their own.

**Test.** `test_saved_samples_that_only_look_like_the_new_ones_are_left_out_and_kept`, in `tests/histories`.
