# Bug 4107: saved samples of another `coarsen` were mixed in

**How it showed.** After a change from `tile=(32, 32), coarsen=2` to `tile=(16, 16)`, all 87 batches had both resolutions.

**Who found it.** Independent review and testing.

**Cause.** A sample's meaning had the halo and `target_after`, but not `coarsen`.

**Fix.** It has `coarsen` too, unless that is 1.

**Test.** `test_samples_of_another_resolution_mean_something_else`.

**Cost.** Samples that were saved in format 8 do not say their `coarsen`, and count as 1. So a run with another that is resumed leaves those out, and `status` says so.

**Elsewhere.** `domain`, `periodic` and `edge` stay out. A larger domain or another wall is other data of the same kind, which an ensemble may well mix on purpose; a cell's size is for `attributes`.
