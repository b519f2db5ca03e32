"""4022. A rewind that repeats the last step pairs particles of two histories, if the second attempt is shed.

Promise: a target is of its sample's own history.

What happens: step 0 is put and kept, then put again and shed by the keep rate. Step 1 has twice the particles, and
the first attempt gets it as its target. In the control the second attempt is kept too.

Cause: the feeder tells an attempt from a further box by its ids (feeder/attempts.py), and a shed put has none.
Its size would tell, if the step's rows outnumbered its target's.
"""

import numpy as np
from _rig import CONTROL, main


def check(top):
    from tests.producer.rig import World
    from tests.producer.test_ring import drained

    world = World(top)
    try:
        out, drain = drained(world)
        out.declare("ions", bunch=4, target_after=1, match="id")
        for step, keep_rate in (0, 1.0), (0, float(CONTROL)), (1, 1.0), (2, 1.0):
            drain.source.steer(keep_rate, False)
            out.put(step, "ions", id=np.arange(8 if step else 4))
        firsts = [block.span.put.first for block in drain.blocks() if not block.span.put.step]
    finally:
        world.close()
    return 0 in firsts, f"of step 0, the attempts {firsts} got a target"


main(check)
