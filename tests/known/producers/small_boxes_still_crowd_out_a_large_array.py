"""Small boxes that are put first still crowd a large whole array out of a ring, and its `chance` does not say so.

Promise: "each kind keeps a like part of its samples, whatever the order of the puts", and "a sample's `chance` includes
the odds of these draws" (docs/reference/simulation.md).

What happens: with `ring_mb = 16`, a rank puts 30 boxes of 256 KB and then one array of 10 MB, four times a second. The
array is kept in about a third of the steps, and says that its chance was 0.9. In the control the ring has 64 MB.

Cause: not traced. `Room.odds` is the plan's `left / asked`, but a whole array that comes late in `Room._ration`'s line
gets nothing once the small grants have left less than its size.
"""

import _rig as rig

STEPS = 60
SIMULATION = (
    rig.AWAIT_TRAINER
    + f"""
import numpy as np, headrace
box, large = np.ones((4, 16384), "f4"), np.ones((4, 640000), "f4")
with headrace.Producer() as out:
    out.declare("boxes", tile=(1, 16384))
    out.declare("large", tile=(1, 640000))
    for step in range({STEPS}):
        for number in range(30):
            out.put(step, "boxes", u=box, origin=(4 * number, 0))
        out.put(step, "large", u=large)
        time.sleep(0.25)
"""
)


def check(tmp):
    rig.init(tmp, simulation={"ring_mb": 64 if rig.IS_CONTROL else 16})
    outcome = rig.run(tmp, rig.python(tmp, "sim.py", SIMULATION), env={"BATCH": "64"}, timeout_s=75)
    if outcome.code:
        return 2, outcome.output[-300:]
    seen = {}
    for kind, offered in [("boxes", 120 * (STEPS - 3)), ("large", 4 * (STEPS - 3))]:
        weights = [
            1 / each["chance"] for each in outcome.samples if each["kind"] == kind and each["step"] > 2
        ]
        seen[kind] = round(len(weights) / offered, 2), round(sum(weights) / offered, 2)
    return int(seen["large"][1] < 0.6), f"the part that was kept, and the estimate over the truth: {seen}"


rig.main(check)
