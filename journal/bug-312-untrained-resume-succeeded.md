# Bug 312: a resumed run that kept no gradient of its own succeeded

**How it showed.** A launch after Ctrl-C whose every gradient was refused exited with 0. So did one whose updates were all undone.

**Who found it.** Independent review and testing.

**Cause.** `SinceOpened.updated` was reset only when a closed run was reopened, and a restore never cleared it.

**Fix.** A restore to before the first update clears it. A crash leaves no mark in the ledger, so the launcher records the version and the count of offered samples at which it resumed.
If more were offered, the last checkpoint must be later than that version.

**Cost.** A launch after a crash reads the run's status from disk first. `SinceOpened` gains a last field, which older records do without. A crashed run that is resumed with no launcher still counts from its last opening.

**Test.** `test_a_launch_after_a_crash_must_apply_a_gradient_of_its_own` and `test_updates_count_only_while_one_of_them_survives` in `tests/cli/test_failures.py`.
