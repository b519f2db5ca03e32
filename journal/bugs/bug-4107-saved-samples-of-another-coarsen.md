# Bug 4107: saved samples of another `coarsen` were mixed in

**How it showed.** After a change from `tile=(32, 32), coarsen=2` to `tile=(16, 16)`, all 87 batches had both resolutions.

**Who found it.** Independent review and testing.

**Cause.** A sample's meaning had the halo and `target_after`, but not `coarsen`.

**Fix.** It has `coarsen` too, unless that is 1.

**Test.** `test_samples_of_another_resolution_mean_something_else`.

**Cost.** Samples that were saved in format 8 do not say their `coarsen`. At first they counted as 1, so that an upgrade left a coarse run's whole past out. Now they take the present one, if all else agrees (`test_saved_samples_of_format_8_take_the_present_coarsen`). So those are still mixed in if `coarsen` changes in the very job that follows the upgrade.

**Elsewhere.** `domain`, `periodic` and `edge` stay out. A larger domain or another wall is other data of the same kind, which an ensemble may well mix on purpose; a cell's size is for `attributes`.
