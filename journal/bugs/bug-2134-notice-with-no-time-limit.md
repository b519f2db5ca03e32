# 2134: a job with no time limit does not see its preemption

**Found** by independent review. With 30 s of notice the job set out to wait 240 s for its ranks, and was killed with nothing saved.

**Cause.** For such a job `squeue` prints `NONE` for the EndTime, which was taken for no preemption.

**Fix.** PreemptTime alone says whether there is a notice. Its end is the EndTime, or else PreemptTime plus the GraceTime of the partition or the QOS, whichever is the shorter. If neither can be read, it is taken to be 30 s.

**Wrong guess.** The advice was to read the EndTime from `scontrol show job`. On 22.05 that prints `Unknown`, which my first test on a real Slurm showed. The QOS's GraceTime is tested only against a stand-in for `sacctmgr`.

**Test.** `tests/slurm/test_kinds_of_job.py` and `tests/slurm/test_usual_site.py`. **Cost:** two more queries at such a notice.
