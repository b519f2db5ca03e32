# Bug 312: a resumed run that kept no gradient of its own succeeded

**How it showed.** A launch after Ctrl-C whose every gradient was refused exited with 0. So did one whose updates were all undone.

**Who found it.** Independent review and testing.

**Cause.** `SinceOpened.updated` was reset only when a closed run was reopened, and a restore never cleared it.

**Fix.** A restore to before the first update clears it. A crash leaves no mark in the ledger, so the launcher records the version and the count of offered samples at which it resumed.
If more were offered, the last checkpoint must be later than that version.

**Cost.** A launch after a crash reads the run's status from disk first. `SinceOpened` gains a last field, which older records do without.

**Test.** `test_a_launch_after_a_crash_must_apply_a_gradient_of_its_own` and `test_updates_count_only_while_one_of_them_survives` in `tests/cli/test_failures.py`.

**With no launcher.** A crashed run whose roles were started again by hand still counted from its last opening, and so succeeded on old gradients. A new term alone does not show a crash: a leader may be
replaced long after a trainer has stopped early. What shows one is that no feeder or stager outlived the change. So the log state takes every term for the end of an *outage*, and takes that back
at the first event batch from a process of an earlier term. Every survivor writes one by the close, when it signs off. The closed commit pointer then says whether samples were offered since the last outage,
and no gradient kept. A launcher still goes by its own start, since it may restart every process without resuming anything.
The cost is a number in each account in etcd, and a last field in the closed pointer's attendance, which older runs do without. The test is `tests/protocol/test_resumed_in_vain.py`.
