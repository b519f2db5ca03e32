"""N30. A sound run is called "diverging" if its only weight changes sign.

Promise (docs/guides/recovery.md): the verdict is for a training that blows up, and not for a new regime.

What happens: SGD fits y = w x. The simulation's law turns from y = x to y = -x, and w follows it smoothly from 1
to -1, while the loss falls. The leader's watch names a divergence. In the control the law turns to y = 0.5 x.

Cause: a weight's size near 0 becomes the base of a "surge" (`_largest_size`, core/divergence.py).
"""

import numpy as np
from _rig import CONTROL, CannotTell, main

from headrace.core.divergence import LossWatch
from headrace.core.records import Decision


def check(top):
    random, watch, w, named = np.random.default_rng(0), LossWatch(), 0.5, []
    for version in range(1, 1200):
        law = 1 if version < 600 else 0.5 if CONTROL else -1
        x = random.standard_normal(64)
        error = (w - law) * x + 0.1 * random.standard_normal(64)
        w -= 0.01 * float(np.mean(error * x))
        size = 0.0 if version % 8 else abs(w)  # as often as a trainer measures it
        watch.enter(Decision(version, samples=64, loss=float(np.mean(error**2)), weight_size=size))
        named += [version] * bool(watch.divergence(gradients_are_refused=False))
    if abs(w - law) > 0.05:
        raise CannotTell("the model did not learn")
    return bool(named), f"w ended at {w:.2f}, and {len(named)} versions were called diverging"


main(check)
