# Bug 356: a resume whose simulation had an older plugin lost every sample, and succeeded

**How it showed.** After an upgrade the feeder refused the rank's ring. The plugin let the simulation go on, nothing was trained, and the launcher exited with 0.

**Who found it.** An independent tester.

**Cause.** [349's fix](bug-349-resume-hears-no-rank.md) looked only at the ranks' own notes, and a refused rank leaves none.

**Fix.** A launch that trained nothing has also failed if the ledger has a refused ring for a rank, and that rank has not been heard since the launch began.

**Cost.** The record of a refusal has no time. So a later launch that trains nothing, and never hears of that rank, fails too.

**Test.** `test_a_resumed_run_whose_ranks_ring_is_of_another_version_has_failed` in `tests/cli/test_last_exits.py`.
