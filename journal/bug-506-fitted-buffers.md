# Bug 506: fitted buffers were put back

**How it showed.** A script took one batch, stored its mean in a buffer, and began its loop. The model was trained without it.

**Who found it.** Independent review and testing.

**Cause.** Returning a batch reverts every buffer, as if a forward pass had changed it.

**Fix.** A version exists by then, so the change cannot be kept. `skip` and a new loop raise if a buffer has changed and no forward pass was recorded, or no step has been taken yet. The error names the ways that work.

**Cost.** A forward pass under `no_grad` that changes a buffer of the user's own is refused there too.

**What remains.** A change by hand cannot be told from that of a recorded forward pass in the same skipped batch, and is put back with it. One that is made inside the loop travels with the next gradient, as a forward pass's does, and is lost if that misses.

**Test.** `test_buffers_that_were_fitted_to_a_look_at_the_data_are_not_lost_in_silence` in `tests/system/test_script_takes_effect.py`.
