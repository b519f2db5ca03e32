# Bug 449: a target that found no slot was said never to have been put

**How it showed.** In seed 7 of the check from outside, one window was dropped as `no_target`, though its targets had been put and dropped as `ring_full` (D6).

**Who found it.** The check from outside.

**Cause.** A feeder remembers only the last run of steps for which a rank had no slot. A window that needs the last of those waits on, since its target may still be put.
If another kind then got a slot, and the next step again did not, the first run was forgotten before that window was judged.

**Fix.** Such windows are judged before the run is replaced, and an older tally never replaces a newer (`Windows.skip`).

**Cost.** None.

**Test.** The case `put_with_no_slot_in_two_spells` of `test_a_missing_step_ends_at_once_every_window_that_needs_it_and_no_other`, in `tests/windows/test_windows.py`.
