"""Each requeue runs the finished held-out members again, and first, so an ensemble may never get any further.

Promise (docs/guides/ensembles.md, "Under Slurm"): "A requeued job goes on with the members that have not
finished." (docs/guides/long-runs.md): "Headrace carries those, and the held-out samples, across a wall-time limit".

What happens: a job has time for one and a half members. Member 0 is held out, and finishes in the first job. Each
later job runs it again before any other, so after three jobs it has finished three times, and no other member has.
The job fails, with no requeue left. In the control nothing is held out, and all three members finish in three jobs.

Cause: `MemberQueue.__init__` (launch/members.py) puts every held-out member first in `to_run`, as "held-out
samples are only in the stagers' memory", though an orderly close now saves them for the next job.
"""

import time

from _rig import CONTROL, ENDED, cluster, main, need, python

JOBS = 3


def test():
    with cluster(1) as site:
        site.configure("simulation", ranks=3, ranks_per_member=1)
        site.configure("training", held_out_members=[] if CONTROL else [0])
        site.write("member.py", site.read("simulate.py") + 'print(out.member, file=open("finished", "a"))')
        evaluate = '0.01), evaluate=lambda b: (model(b["x"]) - b["y"]).square().mean())'
        site.write("train.py", site.read("train.py").replace("0.01))", evaluate))
        job = site.submit(1, "--members", 3, "--requeues", JOBS - 1, "--simulation", python("member.py", 70))

        def has_begun_second_member(requeues):
            return site.output(job).partition(f"After {requeues} requeue")[2].count("Starting member") >= 2

        for requeues in range(JOBS):
            need(lambda: site.state(job) in ENDED or has_begun_second_member(requeues), 90, "a second member")
            time.sleep(3)
            if site.state(job) in ENDED:
                break
            site.warn(job)
        state, finished = site.await_end(job, 60), site.read("finished").split()
        return len(
            set(finished)
        ) < 3, f"the job is {state}, and the members that ran to their ends were {finished}"


main(test)
