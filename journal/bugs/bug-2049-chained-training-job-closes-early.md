# 2049: in a chain of pairs of jobs, the second training job closed before its simulation began

**Found** by a tester of the operator's tools, on a real Slurm. Two pairs were submitted at once, the second `afterok` the first. The second training job
started first, took the first simulation's end for its own, and exited with 0. None of the second simulation's 640 samples was used.

**Cause.** An ending was ignored only if it was older than the training job's submission.

**Fix.** An ending that a training job finds as it starts does not count while another simulation's job for the run is in Slurm's queue (`launch/slurm/chain.py`).
Jobs that wait for this one, directly or not, and those whose dependency has failed, are left out. Slurm is asked again at least once a minute, so cancelling that job ends the wait.

**Rejected.** Ignoring any ending for which a job has already closed the run: a spare training job in a chain for one simulation would hold its nodes
for ever. The run's files are the same in both cases, and only the queue tells them apart.

**Test.** `tests/cli/test_chained_jobs.py`. The tester's script now has 1,280 of 1,280 used.

**Not covered.** A job is known by `--only simulation` in its arguments or its script, so one that has those words in a variable or in another file is not seen.
Nor is one that has yet to be submitted. It was tried on Slurm 22.05, whose `squeue` shows a job's arguments.
A job from the same working directory whose run cannot be told is waited for.

**Ended** by [jobs that are told](../jobs-are-told.md).
