"""2020. When a crowded mesh's turn moves on to other boxes, its last pairs lose their targets.

Promise: whatever thins a step keeps the targets of what it keeps.

What happens: a rank puts 9,000 paired boxes in each step. In the step in which the turn moves, boxes that a pair
waits for are only counted. The control puts 1,000.

Cause: `Crowds.leaves_out` (producer/turns.py) goes by a put's place in its step, and does not look at the chains.
"""

import numpy as np
from _rig import CONTROL, main

from headrace.core.stored.records import Dropped, Reason


def check(top):
    from tests.producer.rig import World
    from tests.producer.test_ring import drained

    world, lost = World(top, "[simulation]\ndeadline_ms = 400"), {}
    try:
        out, drain = drained(world)
        out.declare("mesh", tile=(4,), target_after=1)
        for step in range(14):
            for box in range(1000 if CONTROL else 9000):
                out.put(step, "mesh", u=np.ones(4), origin=(4 * box,))
            for block in drain.blocks():
                block.put.answered(block, 5, taken=True)
            for row in drain():
                if isinstance(row, Dropped) and row.reason in (Reason.TARGET_DROPPED, Reason.NO_TARGET):
                    lost[row.span.put.step] = lost.get(row.span.put.step, 0) + 1
    finally:
        world.close()
    return any(step > 3 and pairs > 100 for step, pairs in lost.items()), f"pairs lost, by step: {lost}"


main(check)
