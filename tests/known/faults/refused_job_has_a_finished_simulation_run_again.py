"""8049. A job that is refused makes a requeued one run its finished simulation again.

Promise: a job that is requeued in its drain only finishes that close.

What happens: Slurm requeues a job in its drain. While it waits, another is refused for a slip. The first then closes
the run, opens it again and simulates. In the control no job is refused.

Cause: `_first_launch` (launch/slurm/job.py) sets `Lasting.goes_on`, which all jobs share, before the new job's checks.
"""

from _slurm import begin_slowly, main, simulates_after_a_refusal


def judge(user):
    job = begin_slowly(user)
    user.notes.flag("finish")
    user.await_phase("draining")
    user.site.run("scontrol", "requeuehold", job)
    return simulates_after_a_refusal(user, job)


main(judge, nodes=2)
