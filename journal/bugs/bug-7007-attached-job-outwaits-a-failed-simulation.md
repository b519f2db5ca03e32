# Bug 7007: an attached job waited for ever for a simulation that had failed

**How it showed.** The first job failed after `--restarts`. The attached one kept its nodes through its time limits.

**Who found it.** Independent review and testing.

**Cause.** A job that gives up also notes that a requeue would go on, and the attached run took that for a pause.

**Fix.** By the [one answer to how a run ended](../one-outcome.md), a run is paused only if its job meant to come back, and is still in the queue. If that job is cancelled, an attached job waits `--wait-s`, as a training's job does.

**Cost.** A job that is attached no longer outwaits a cancelled first job.

**Test.** The stories in `tests/cli/test_outcome.py`, and `tests/slurm/draws.py`.
