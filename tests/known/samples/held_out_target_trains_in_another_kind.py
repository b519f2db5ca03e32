"""The target of a held-out pair is trained on, in another kind that shows the same state.

Promised: no held-out byte is in a gradient, as input, target or halo, with the settings that the guides show.

What happens: a rank puts its mesh as pairs, and as plain tiles. With single steps held out, a pair is held out by
its first step, and the pairs beside it are dropped. The plain tiles of its second step are not. The control holds
out stretches of 10 steps.

Cause: `Holdout.leaks` is asked only about a kind that has targets, and of no other kind's.
"""

import sys

import _common as common

SIMULATION = """
import time, numpy as np, headrace
with headrace.Producer() as out:
    out.declare("pairs", tile=(2, 2), target_after=1)
    out.declare("plain", tile=(2, 2))
    for step in range(200):
        for kind in ("pairs", "plain"):
            out.put(step, kind, u=np.full((4, 4), step, "f4"))
        time.sleep(0.02)
"""


def check(tmp):
    training = {
        "held_out_share": 0.1,
        "held_out_steps": 10 if "control" in sys.argv else 1,
        "evaluate_every": 1,
    }
    samples, *_ = common.run(tmp, common.python(tmp, "sim.py", SIMULATION), settings={"training": training})
    states = {"held_out": set(), "trained": set()}
    for sample in samples:
        states[sample["use"]] |= {int(values.flat[0]) for values in sample["fields"].values()}
    leaked = states["held_out"] & states["trained"]
    line = f"{len(leaked)} of the {len(states['held_out'])} states that were scored were also trained on"
    return (1 if leaked else 0 if all(states.values()) else 2), line


common.main(check)
