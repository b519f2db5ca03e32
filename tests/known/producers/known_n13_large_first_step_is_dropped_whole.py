"""N13. Without `reserve`, a first step of 800 MB is dropped whole at the deadline, though the trainer is idle.

Promise: "A light load with no faults drops nothing" (docs/reference/guarantees.md).

What happens: an ensemble's rank opens, and at once puts its one mesh of 800 MB. All its tiles are dropped as `deadline`.
The control calls `reserve` first. A machine that fills fresh shared memory at over 2 GB/s does not show it.

Cause: `Whole.copy` (src/headrace/producer/whole.py) pays for the ring's page faults within the deadline, and gives up
all if it cannot finish. The feeder's `Warmer` leaves an ensemble's members alone. It does save other
ranks' steps, unless a virtual machine's host must first supply the pages.
"""

from _rig import AWAIT_TRAINER, IS_CONTROL, fates, init, main, python, run

SIMULATION = (
    AWAIT_TRAINER
    + f"""
import numpy as np, headrace

phi = np.ones((10240, 10240))
with headrace.Producer() as out:
    out.declare("mesh", tile=(512, 512))
    if {IS_CONTROL}:
        out.reserve(phi.nbytes)
    out.put(0, kind="mesh", phi=phi)
"""
)


def check(tmp):
    init(
        tmp,
        simulation={"ring_mb": 2000, "ranks": 1, "ranks_per_member": 1},
        staging={"unseen_mb": 2000, "reservoir_mb": 64, "carry_over_mb": 0},
    )
    met = fates(run(tmp, python(tmp, "simulate.py", SIMULATION), env={"BATCH": "8"}).run)["mesh"]
    return (
        1 if met["deadline"] else 0 if met["used"] == 400 else 2
    ), f"of 400 tiles, the ledger has {dict(met)}"


main(check)
