"""Under Slurm, an attached run never closes if the first run's simulation fails.

Promise (docs/guides/several-models.md): "When its stream ends ... the others drain and close. If the simulation
failed, so have they. If it is only interrupted or requeued, they wait for it."

What happens: the simulation fails `--restarts` times, so the first job closes its run and is FAILED, with no
requeue. The job with `--attach-as` says nothing and keeps its nodes, with its run open, through its time limits.
In the control the simulation finishes, and the attached job ends.

Cause: `Lifecycle._begin_closing` (launch/lifecycle.py) notes a pause also when the job gives up, nothing takes
that back, and `stream_ending` (launch/attachment.py) takes `goes_on` for a requeue without reading `gave_up`.
"""

import time

from _rig import CONTROL, cluster, main, need


def test():
    with cluster(2) as site:
        first = site.submit(1, "--restarts", 1)
        second = site.submit(1, "--attach-as", "second")
        site.await_training("second")
        site.write("finish" if CONTROL else "fail")
        need(lambda: site.state(first) == ("COMPLETED" if CONTROL else "FAILED"), 60, "the first job's end")
        began = time.monotonic()
        state = site.await_end(second, 45)
        waited, phases = (
            time.monotonic() - began,
            [site.status(run).get("phase") for run in ("run", "second")],
        )
        return state not in ("COMPLETED", "FAILED"), (
            f"{waited:.0f} s after the first job had {site.state(first)}, with its run {phases[0]}, "
            f"the attached job is {state}, and its run is {phases[1]}"
        )


main(test)
