# Bug 513: extra state never advanced

**How it showed.** A count of steps in a module's extra state was 1 in every forward pass.

**Who found it.** Independent review and testing.

**Cause.** Extra state cannot be averaged, so it was put back after each batch, and nobody was told.

**Fix.** `step` raises before it submits the gradient, and names buffers and step hooks as the ways that work.

**Cost.** One more digest of the extra state with each step. Such models are refused.

**Test.** `test_extra_state_that_a_forward_pass_changes_is_refused` in `tests/system/test_script_takes_effect.py`.
