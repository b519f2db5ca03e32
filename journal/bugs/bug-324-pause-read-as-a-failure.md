# Bug 324: a job's pause read as a failed simulation

**How it showed.** While a job waited in the queue after its time limit, the verdict was critical. If the ranks heeded `--warn`, the half-done run had succeeded instead.

**Who found it.** A tester from outside.

**Cause.** Nothing that a watcher read told a pause from an end.

**Fix.** The record of [bug 315](bug-315-open-dashboard-missed-a-failure.md) says that the close is a pause. The verdict is then "Paused", and `succeeded` is `None`.

**Cost.** A paused job that is cancelled stays "Paused" until `headrace stop`.

**Test.** `test_a_pause_is_neither_a_failure_nor_a_success` in `tests/slurm/test_jobs.py`.
