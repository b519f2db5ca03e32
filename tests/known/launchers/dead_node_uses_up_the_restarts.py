"""A simulation node goes down, and the job fails for good though a spare is waiting.

Promise (docs/guides/slurm.md): "A simulation node fails: Restarts the simulation with a spare ... Otherwise
commits and requeues", and "The rest waits until Slurm gives up on the node, which by default takes five minutes."

What happens: a node shuts down, as at a reboot or a thermal trip: slurmd and the rank get SIGTERM, and two seconds
later it is off. The job does not wait for Slurm. It starts the simulation three more times on the dead node, and
is FAILED, with the spare unused and no requeue. That takes about 45 s; here Slurm gives up on the node after 75 s. In the control it
does so at once, and the job finishes on the spare.

Cause: `Simulation.conclude` (launch/slurm/steps.py) excuses a start only if Slurm has already taken the node from
the job, and `Lifecycle._strike` (launch/lifecycle.py) tries again at once, on the same nodes.
"""

import contextlib
import time

import psutil
from _rig import CONTROL, cluster, main, python, until

SLURM_GIVES_UP_S = 0 if CONTROL else 75


def test():
    with cluster(4) as site:
        site.write(
            "resumes.py",
            site.read("simulate.py").replace(
                "int(sys.argv[1])", '20 if int(os.environ["HEADRACE_RESTARTS"]) else 10**5'
            ),
        )
        job = site.submit(4, "--spare-nodes", 1, "--simulation", python("resumes.py"))
        site.await_training()
        for process in site.processes("node2"):
            with contextlib.suppress(psutil.Error):
                if process.name() == "slurmd" or "resumes.py" in process.cmdline():
                    process.terminate()
        began = time.monotonic()
        time.sleep(2)
        site.power_off("node2")
        until(lambda: site.state(job) != "RUNNING", SLURM_GIVES_UP_S)
        took = time.monotonic() - began
        site.run("scontrol", "update", "nodename=node2", "state=down", "reason=silent")
        if (state := site.await_end(job, 60)) not in ("COMPLETED", "FAILED"):
            raise RuntimeError(f"the job is {state}")
        starts = site.output(job).count("Starting the simulation")
        return (
            state == "FAILED",
            f"Slurm gave up on the node after {took:.0f} s; the job is {state} after {starts} starts of the simulation",
        )


main(test)
