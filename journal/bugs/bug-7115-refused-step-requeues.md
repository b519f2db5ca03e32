# 7115: with `SLURM_EXACT=1` the job requeues itself in a loop

**Found** by independent testing. `srun` refused Headrace's own step, since `--exact` and `--whole` exclude each other, and the job requeued each time.

**Cause.** The variable reached Headrace's step. And any early end of that step got the cure for lost nodes.

**Fix.** The variable is for the simulation alone. Each node now says that it has begun. If none has, and Slurm has lost no node, other nodes would do no better: the job fails with `srun`'s message.

**Test.** `tests/slurm/test_usual_site.py`, with the variable and with an `srun` that refuses. **Cost:** a passing failure of `srun` at a job's start now fails that job.
