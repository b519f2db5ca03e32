"""807. When time is short and a rank's pace varies, its last boxes are kept less often than its first.

Promise: each of a kind's puts keeps a like part of its samples, whatever their order.

What happens: a rank puts 1,800 paired boxes on a clock that counts calls, and every fourth step is slower by
three fifths. The control keeps one pace. The first two steps, which favour their first boxes too, are left out.

Cause: a share (producer/draws.py) goes by earlier steps, so the first slow one runs out before its last boxes.
"""

from random import Random

import numpy as np
from _rig import CONTROL, main

from headrace.core.settings.config import Config
from headrace.producer.budget import Stopwatch
from headrace.producer.rank import Rank
from headrace.ring.declaration import declare
from headrace.ring.layout import Geometry

BOXES, STEPS = 1800, 13


def check(_):
    from tests.producer.test_late import BOX
    from tests.producer.test_ring import Drain
    from tests.producer.test_unruly import at_each_call

    geometry, now, kept = Geometry(1 << 15), [0.0], np.zeros(BOXES)
    buffer = bytearray(geometry.data_at + (16 << 20))
    rank, drain = Rank(Config(), 0, buffer, geometry, Stopwatch(lambda: now[0]), Random(0)), Drain(buffer)
    rank.declare("mesh", declare(tile=(2, 2), target_after=1))

    def spend():
        now[0] += 1e-6 if CONTROL or step % 4 < 3 else 1.6e-6

    for step in range(STEPS):
        with at_each_call(spend):
            receipts = [rank.put(step, "mesh", {"x": BOX, "origin": (2 * n, 0)}) for n in range(BOXES)]
        kept += [step > 1 and receipt.kept > 0 for receipt in receipts]
        for block in drain.blocks():
            block.put.answered(block, 5, taken=True)
        drain()
    ninths = (kept.reshape(9, -1).mean(1) / (STEPS - 2)).round(2).tolist()
    return max(ninths) > 1.25 * min(ninths), f"the share that each ninth of the boxes kept: {ninths}"


main(check)
