"""The target of a held-out pair is trained on, as the halo of tiles on a node that puts no pairs.

Promised: no held-out byte is in a gradient, as input, target or halo, with the settings that the guides show.

What happens: two ranks on two nodes share a mesh, and each has the other's edge as `ghosts`. One puts pairs, and the
other plain tiles. With single steps held out, the second trains on the step after each, and so on the edge of the
first's held-out targets. In the control the ranks share a feeder.

Cause: `Holdout.note_kind` (core/samples.py) hears only of the kinds that a feeder's own ranks have put.
"""

import sys

import _common as common

SIMULATION = """
import time, numpy as np, headrace
with headrace.Producer() as out:
    kind, after = ("plain", None) if out.rank else ("pairs", 1)
    out.declare(kind, tile=(4,), halo=1, ghosts=1, origin=(4 * out.rank,), target_after=after)
    time.sleep(2 * out.rank)  # so that a shared feeder hears of the pairs first
    for step in range(200):
        cells = 10 * step + np.arange(10, dtype="f4")  # no two alike
        out.put(step, kind, u=cells[4 * out.rank : 4 * out.rank + 6])
        time.sleep(0.02)
"""


def check(tmp):
    simulation = common.python(tmp, "sim.py", SIMULATION)
    settings = {"training": {"held_out_share": 0.1, "evaluate_every": 1}}
    samples, *_ = common.run(
        tmp, simulation, ranks=2, feeders=1 if "control" in sys.argv else 2, settings=settings
    )
    cells = {"held_out": set(), "trained": set()}
    for sample in samples:
        for values in sample["fields"].values():
            cells[sample["use"]] |= set(values.tolist())
    leaked = cells["held_out"] & cells["trained"]
    line = f"{len(leaked)} of the {len(cells['held_out'])} cells that were scored were also trained on"
    return (1 if leaked else 0 if all(cells.values()) else 2), line


common.main(check)
