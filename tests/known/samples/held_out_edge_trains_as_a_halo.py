"""The edge of a rank's held-out step is trained on, as the halo of its neighbour's tiles.

Promised: no held-out byte is in a gradient, as input, target or halo, with the settings that the guides show.

What happens: two ranks share a mesh, and each has the other's edge as `ghosts`. A step that is held out for one is
trained on for the other, with that edge. The control has no halo.

Cause: `Holdout` draws for each rank on its own. One draw for all of a member's ranks would change what older runs
hold out.
"""

import sys

import _common as common

SIMULATION = """
import sys, time, numpy as np, headrace
halo = int(sys.argv[1])
with headrace.Producer() as out:
    out.declare("mesh", tile=(4,), halo=halo, ghosts=1, origin=(4 * out.rank,))
    for step in range(200):
        cells = 10 * step + np.arange(10, dtype="f4")  # no two alike
        out.put(step, "mesh", u=cells[4 * out.rank : 4 * out.rank + 6])
        time.sleep(0.02)
"""


def check(tmp):
    simulation = common.python(tmp, "sim.py", SIMULATION, int("control" not in sys.argv))
    settings = {"training": {"held_out_share": 0.1, "evaluate_every": 1}}
    samples, *_ = common.run(tmp, simulation, ranks=2, settings=settings)
    cells = {"held_out": set(), "trained": set()}
    for sample in samples:
        cells[sample["use"]] |= set(sample["fields"]["u"].tolist())
    leaked = cells["held_out"] & cells["trained"]
    line = f"{len(leaked)} of the {len(cells['held_out'])} cells that were scored were also trained on"
    return (1 if leaked else 0 if all(cells.values()) else 2), line


common.main(check)
