"""An attached run exits with 0, though the first run's launcher gave up and killed the simulation.

Promise (docs/reference/commands.md): "`headrace run` and `headrace slurm` exit with 0 only if the simulation ended
normally or was stopped on request".

What happens: the first run's trainer meets a NameError some steps into its loop, so its launcher closes the run,
kills the simulation and exits with 1. Nobody has asked for a stop. The attached run, which has seen a small part
of the steps, says "Finished" and exits with 0. In the control the simulation itself fails, and both exit with 1.

Cause: `stream_ending` (launch/attachment.py) reads only `Exits.simulation`, which is empty for ranks that the
launcher ended. It heeds neither `training` nor `gave_up`.
"""

from _rig import CONTROL, TRAIN, Place, main, need, python, wait

MISTAKE = """\
    if __import__("os").path.exists("mistake"):
        lgo(loss)
"""


def test():
    with Place() as place:
        place.write("first.py", TRAIN + MISTAKE)
        first = place.start(
            "run", "run", "--simulation", python("simulate.py", 100000), "--training", python("first.py")
        )
        need(lambda: place.status().get("live"), 60, "the first run")
        second = place.start("run", "second", "--attach", "run", "--training", python("train.py"))
        place.await_training("second")
        place.write("fail" if CONTROL else "mistake")
        codes = wait(first, 60), wait(second, 60)
        print(*second.said().splitlines()[-30:], sep="\n")
        if not codes[0]:
            raise RuntimeError(f"the first run's status is {codes[0]}")
        steps = place.status()["samples"]["offered"] // 16
        return codes[1] == 0, (
            f"the simulation ended after {steps} of 100000 steps; the first run exited with {codes[0]}, "
            f"and the attached one with {codes[1]}"
        )


main(test)
