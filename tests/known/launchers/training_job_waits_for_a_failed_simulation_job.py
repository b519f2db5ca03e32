"""The simulation's job fails as it starts, and the training's job keeps its nodes for ever.

Promise (docs/guides/slurm.md, "A job for each side"): "The simulation's job fails or is cancelled: The
training's job waits `--wait-s` for another to start. Then it drains, closes the run and fails."

What happens: both jobs are submitted as the guide shows, with `--wait-s 5`, but the simulation's program is
misspelt. Its job fails at once. The training's job never hears of that, says nothing, and idles until its time
limit, at which it requeues itself to idle again, up to 20 times. In the control the program is there and exits
with 1, and the training's job fails as promised.

Cause: `run_simulation_job` (launch/slurm/simulation_job.py) writes the job into starts.json only after
`command_of` (verbs.py) and the checks of `SimulationJob.__init__` have passed, and `OtherJob._look` knows of no
job that is not in that file.
"""

import time

from _rig import CONTROL, ENDED, cluster, main, need


def test():
    with cluster(2) as site:
        program = "false" if CONTROL else "./slover input.toml"
        held = ["--begin=now+3"]  # a short wait in the queue, so that both are submitted before either starts
        simulation = site.submit(
            1, "--only", "simulation", "--wait-s", 5, "--simulation", program, sbatch=held
        )
        training = site.submit(
            1, "--only", "training", "--wait-s", 5, sbatch=[f"--dependency=after:{simulation}"]
        )
        need(lambda: site.state(simulation) == "FAILED", 60, "the simulation's job to fail")
        need(lambda: site.state(training) in ENDED or site.status().get("trainers"), 60, "a trainer")
        began = time.monotonic()
        state = site.await_end(training, 45)
        waited = time.monotonic() - began
        return (
            state != "FAILED",
            f"the simulation's job has failed; with --wait-s 5, the training's is {state} {waited:.0f} s later",
        )


main(test)
