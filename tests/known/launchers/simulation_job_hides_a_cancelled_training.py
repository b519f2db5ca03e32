"""The simulation's job gives no warning that its last steps were trained on by nobody.

Promise (docs/guides/slurm.md): "The training's job is requeued, fails, is cancelled, or is ended by `headrace
stop`: The simulation goes on. ... If it finishes first, its job warns".

What happens: the training's job is cancelled, and the simulation runs for 15 s more. Its job says only "The
simulation has finished", and is COMPLETED. In the control the training is ended by `headrace stop`, and it warns.

Cause: `run_simulation_job` (launch/slurm/simulation_job.py) warns only if it has no feeders, and those end only at
a close. It ignores that `hand_over` has heard from no keeper.
"""

import time

from _rig import CONTROL, cluster, main


def test():
    with cluster(2) as site:
        simulation, training = site.submit(1, "--only", "simulation"), site.submit(1, "--only", "training")
        site.await_training()
        site.headrace("stop", "run") if CONTROL else site.run("scancel", training)
        time.sleep(15)
        site.write("finish")
        state = site.await_end(simulation, 90)
        warnings = [line for line in site.output(simulation).splitlines() if " INFO " not in line]
        return (
            state == "COMPLETED" and not warnings,
            f"15 s of steps had no training; the simulation's job is {state}, with {len(warnings)} warning(s)",
        )


main(test)
