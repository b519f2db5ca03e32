"""The training's job closes the run and fails beside a healthy simulation, whose job had been requeued.

Promise (docs/guides/slurm.md, "A job for each side"): "The two jobs may start, end and be requeued in any order",
and after a cancel "The training's job waits `--wait-s` for another to start."

What happens: the simulation's job is cancelled, and a few seconds later put back with `scontrol requeue`. It runs
again well within `--wait-s`, and its samples are trained on. Yet when `--wait-s` is over the training's job says
"No other simulation has come", closes the run and fails, and the rest of the simulation is trained on by nobody.
In the control the job is submitted anew, and the training goes on.

Cause: `OtherJob._look` (launch/slurm/simulation_job.py) never clears `_gone`, and tests it before the lock that
shows the job to be running.
"""

import time

from _rig import CONTROL, cluster, main, need

WAIT_S = 40


def test():
    with cluster(2) as site:
        simulation = site.submit(1, "--only", "simulation")
        training = site.submit(1, "--only", "training", "--wait-s", WAIT_S)
        site.await_training()
        site.run("scancel", simulation)
        need(lambda: "submit another" in site.output(training), 60, "the training's job to notice")
        began = time.monotonic()
        if CONTROL:
            simulation = site.submit(1, "--only", "simulation")
        else:
            site.run("scontrol", "requeue", simulation)
        need(
            lambda: "HEADRACE_RESTARTS=1" in site.output(simulation), WAIT_S - 10, "the simulation's restart"
        )
        back_after = time.monotonic() - began
        state = site.await_end(training, WAIT_S + 15 - back_after)
        if site.state(simulation) != "RUNNING":
            raise RuntimeError("the simulation's job has ended")
        return state != "RUNNING", (
            f"the simulation was back after {back_after:.0f} s of --wait-s {WAIT_S} and still runs; "
            f"the training's job is {state}: {site.last_words(training)}"
        )


main(test)
