# 2133: one Ctrl-C to `headrace run` undoes all since the last commit

**Found** by independent testing. One SIGTERM undid 333 versions, and saved none of 5,328 used samples.

**Cause.** Leaving a `LocalRun` went straight to ending every process, and never told the lifecycle.

**Fix.** A signal's exception now closes the run early. The ranks get SIGTERM at once, as before, and the trainers are interrupted, so that a busy one commits and none runs the code after its loop. A second signal raises out of that wait.
The launch's record says that it was interrupted, so attached runs wait for the next launch, as they did when the run was left open.

**Wrong guess.** I first meant to leave the ranks alone until the close. But `docker stop` allows 10 s in all, so a slow save would have cost them their SIGTERM. They are signalled first, and their exits then say nothing: a member that exits with 0 at SIGTERM has not finished.

**Left as it was.** Any other exception leaves the block at once. Those are the launcher's own errors and timeouts, after which a close may never come.

**Test.** `tests/cli/test_signals.py`, and `tests/cli/test_lifecycle.py`. **Cost:** the first signal takes as long as a commit and a save.
