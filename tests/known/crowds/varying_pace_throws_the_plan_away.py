"""A crowded rank whose pace varies has steps with no plan again and again. They keep the first boxes, at chance 1.

Promise: a kind's part does not depend on the order of the puts, after its first two, and "a sample's `chance` includes
the odds of these draws" (docs/reference/simulation.md).

What happens: 600 boxes take 2 ms each to fetch, and three times that in two steps of five. Each time that the pace
recovers, a step keeps only its first boxes, which say that their chance was 1. A busy machine does the same to NumPy's
arrays. In the control the pace is steady.

Cause: `TimeBudget._guessed_wrong` forgets all needs if the puts that had a turn took under half of what was planned,
and half of the time is left. That says only that more would have fitted, and not that all would.
"""

import _producers as rig

BOXES, STEPS = 600, 32
SIMULATION = (
    rig.AWAIT_TRAINER
    + f"""
import numpy as np, headrace

class OnDevice:
    dtype, shape = np.dtype("f4"), (4, 4)
    def __array__(self, dtype=None, copy=None):
        ends = time.thread_time() + (0.006 if step % 5 > 2 and not {rig.IS_CONTROL} else 0.002)
        while time.thread_time() < ends:
            pass
        return np.ones(self.shape, self.dtype)

with headrace.Producer() as out:
    out.declare("mesh", tile=(4, 4))
    for step in range({STEPS}):
        for number in range({BOXES}):
            out.put(step, "mesh", u=OnDevice(), origin=(4 * number, 0))
        time.sleep(0.1)
"""
)


def check(tmp):
    outcome = rig.run(tmp, rig.python(tmp, "sim.py", SIMULATION))
    if outcome.code or not (samples := [sample for sample in outcome.samples if sample["step"] > 2]):
        return 2, outcome.output[-300:]
    thirds = [
        sum(sample["position"][0] * 3 // (4 * BOXES) == third for sample in samples) for third in range(3)
    ]
    certain = sorted({sample["step"] for sample in samples if sample["chance"] == 1})
    return int(
        len(certain) > 1 or thirds[0] > 1.5 * thirds[2]
    ), f"kept by thirds: {thirds}; chance 1 in steps {certain}"


rig.main(check)
