"""The target of a held-out pair is trained on, as a halo that another node sent before it heard of the pairs.

Promised: no held-out byte is in a gradient, as input, target or halo, with the settings that the guides show.

What happens: two ranks on two nodes share a mesh. One puts plain tiles, and the other begins to put pairs of the same
steps some seconds later. In the control the pairs come first.

Cause: a feeder hears of other nodes' pairs from the leader (`Holdout.hear_of_long_pairs`), and cannot call back what it has sent.
"""

import sys

import _common as common

SIMULATION = """
import sys, time, numpy as np, headrace
with headrace.Producer() as out:
    kind, after = ("plain", None) if out.rank else ("pairs", 1)
    out.declare(kind, tile=(4,), halo=1, ghosts=1, origin=(4 * out.rank,), target_after=after)
    time.sleep(5 * (out.rank == int(sys.argv[1])))
    for step in range(200):
        cells = 10 * step + np.arange(10, dtype="f4")  # no two alike
        out.put(step, kind, u=cells[4 * out.rank : 4 * out.rank + 6])
        time.sleep(0.01)
"""


def check(tmp):
    simulation = common.python(tmp, "sim.py", SIMULATION, int("control" in sys.argv))
    settings = {"training": {"held_out_share": 0.1, "evaluate_every": 1}}
    samples, *_ = common.run(tmp, simulation, ranks=2, feeders=2, settings=settings)
    cells = {"held_out": set(), "trained": set()}
    for sample in samples:
        for values in sample["fields"].values():
            cells[sample["use"]] |= set(values.tolist())
    leaked = cells["held_out"] & cells["trained"]
    line = f"{len(leaked)} of the {len(cells['held_out'])} cells that were scored were also trained on"
    return (1 if leaked else 0 if all(cells.values()) else 2), line


common.main(check)
