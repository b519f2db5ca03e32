# Bug 356: a resume whose simulation had an older plugin lost every sample, and succeeded

**How it showed.** After an upgrade the feeder refused the rank's ring. The plugin let the simulation go on, nothing was trained, and the launcher exited with 0.

**Who found it.** An independent tester.

**Cause.** [349's fix](bug-349-resume-hears-no-rank.md) looked only at the ranks' own notes, and a refused rank leaves none.

**Fix.** A launch that trained nothing has also failed if the ledger has a rank's ring as refused since the launch began, and has not heard that rank in that time.
At first any refusal counted, so a later launch that trained nothing was blamed for an old one.

**Cost.** The ledger's summary keeps the segment of each rank's last refusal.

**Test.** `test_a_resumed_run_whose_ranks_ring_is_of_another_version_has_failed`, and the test after it, in `tests/cli/test_last_exits.py`.

**Tried by a second tester.** The test of three launches passes, and fails if every refusal is counted again. Reading found no other way to a wrong verdict.
