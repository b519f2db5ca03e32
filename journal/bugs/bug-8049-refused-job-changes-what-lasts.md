# 8049: a refused job makes a waiting one simulate again

**Found** by a tester of the fixes for [8042](bug-8042-queued-job-undoes-a-stop.md) and [7035](bug-7035-later-job-strands-a-paused-training.md), on a real Slurm. It is older than those.
A job was requeued in its drain, or was queued at a stop whose close was cut short. Another was refused for a slip, and the first then opened the run and simulated.

**Cause.** A new job removes the stop's mark and sets `Lasting.goes_on` before its checks, and a refusal puts neither back. Bugs 3049 and 7035 had the same root, and were each mended alone.

**Not fixed, and not tried.** The likely cure is that a refusal puts back the mark and all of `Lasting`.

**Scripts.** `tests/known/faults/refused_job_*.py`.

**Ended** by [jobs that are told](../jobs-are-told.md).
