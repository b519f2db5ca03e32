# Bug 3044: a disk that was full for a moment made a finished simulation a failed one

**How it showed.** The training's job waited for another simulation, and failed.

**Who found it.** Independent testing.

**Cause.** The simulation's job wrote how it had ended once, and ignored the error.

**Fix.** It tries again for up to `--wait-s`, and warns if that fails too.

**Cost.** The job may hold its nodes for that long.

**Test.** `test_a_simulations_end_is_noted_once_the_disk_has_room` in `tests/cli/test_notes_of_jobs.py`.
