# Bug 342: a leftover `--resume` opened a run that had just been stopped

**How it showed.** A keeper that was started by hand or by a service, always with `--resume`, died while the run closed and was restarted. A lone keeper opened the run again.
One of three opened it if the leader was restarted too, and otherwise stayed for ever after the others had exited. The launchers were not affected, as they drop the option.

**Who found it.** Independent review and testing suspected it, and the project's own developers reproduced it.

**Cause.** `--resume` was spent only once the keeper had seen the run open. One that came back just after the close never did.

**Fix.** A keeper whose disk shows the run open ignores `--resume`, and says so, if the close is newer than the option. It knows that by hearing a keeper that has been running since before the close.
A lone keeper knows it by its disk, which still says `closing`: nobody can have been shown that close.

**What is left.** A keeper that is started with `--resume` after it has written the close on its disk, or after the others have gone, opens the run. Its files, its peers and its command line are then just those of a resume that is meant.

**Cost.** One more field in a heartbeat. Someone who resumes in the seconds before the old keepers exit, and passes the option only to a keeper that missed the close, must start them again.

**Test.** `tests/protocol/test_leftover_resume.py`.

A mark that a keeper writes as it exits with 0 was weighed. Without the mark, `--resume` would be taken for a leftover. But keepers that lose power after a close, or that a launcher ends, have no mark either,
and their resume is meant; and a keeper can still die between the mark and its exit. Only an option that names the close to undo would tell the two apart.
`tests/known/admitted/leftover_resume_opens_a_stopped_run.py` shows the case.

The opposite mark was then built, and tried on real processes. A keeper that is started by hand with `--resume` leaves a file until it exits by itself, and a start that finds that file and a close ignores the option.
But a keeper is still up when `headrace stop` returns. One that was killed then, and started with `--resume` on purpose, exited with 0 and left the run closed. That is a documented way to resume, and
it is event for event the case of this bug, so no rule can open the run for one and not for the other. The mark was not kept.

**Ended** by deleting the guess: see [reports say "unknown"](../unknown-in-reports.md).
