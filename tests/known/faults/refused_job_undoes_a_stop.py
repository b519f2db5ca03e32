"""8049. A job that is refused lets one that was queued at a stop open the run again.

Promise (docs/guides/slurm.md): after a stop, "jobs that already wait in the queue do not open it again".

What happens: a job is cancelled in the drain of a stop, with another in the queue. A third is refused for a slip. The
queued one then simulates. In the control no job is refused.

Cause: `_first_launch` (launch/slurm/job.py) removes the stop's mark before the new job's checks.
"""

from _rig import HEADRACE
from _slurm import begin_slowly, main, programs, simulates_after_a_refusal


def judge(user):
    queued = user.site.run(
        "sbatch", "--parsable", "-N2", "--hold", user.directory / "job.sbatch", *programs(user)
    )
    first = begin_slowly(user)
    user.site.run(*HEADRACE, "stop", user.directory, "--no-wait")
    user.site.run("scancel", first)
    return simulates_after_a_refusal(user, queued)


main(judge, nodes=2)
