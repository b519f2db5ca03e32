"""One node's slurmd dies, and the job gives up member after member there, though another node is sound.

Promise (docs/guides/ensembles.md): "A member that fails, or loses a node, is restarted alone"; (docs/guides/slurm.md)
"A simulation node fails: Restarts the simulation with a spare", and "The rest waits until Slurm gives up on the
node, which by default takes five minutes."

What happens: until Slurm gives up on it, the node has the only free place, so each waiting member is sent there four
times in a row, and is then given up: one member every 46 s. The job is FAILED, with a spare unused meanwhile. Here
Slurm gives up after 60 s. In the control it does so at once, and all the members finish.

Cause: `NodeRoles.room_for` (launch/slurm/placement.py) always takes the first free node, `Lifecycle._strike`
(launch/lifecycle.py) puts the member first in the queue again, and `Simulation.conclude` (launch/slurm/steps.py)
counts a start that never ran against the member.
"""

import time

from _rig import CONTROL, cluster, main, python, until

MEMBERS = 6
SLURM_GIVES_UP_S = 0 if CONTROL else 60


def test():
    with cluster(4) as site:
        site.configure("simulation", ranks=MEMBERS, ranks_per_member=1)
        site.write("member.py", site.read("simulate.py") + 'open(f"done-{out.member}", "w")')
        job = site.submit(
            4, "--spare-nodes", 1, "--members", MEMBERS, "--simulation", python("member.py", 10**5)
        )
        site.await_training()
        next(each for each in site.processes("node2") if each.name() == "slurmd").kill()
        began = time.monotonic()
        site.write("finish-node2")  # the member there comes to its end, as it would in time
        until(lambda: site.output(job).count("keeps exiting") >= MEMBERS - 2, SLURM_GIVES_UP_S)
        took = time.monotonic() - began
        site.run("scontrol", "update", "nodename=node2", "state=down", "reason=silent")
        site.power_off("node2")
        site.write("finish")
        if (state := site.await_end(job, 120)) not in ("COMPLETED", "FAILED"):
            raise RuntimeError(f"the job is {state}")
        done = len(list(site.directory.glob("done-*")))
        return (
            done < MEMBERS,
            f"Slurm gave up on the node after {took:.0f} s; the job is {state}, and {done} of {MEMBERS} members have run",
        )


main(test)
