"""8039. While its node has no feeder, a launcher's rank that is killed leaves its ring for up to two minutes.

Promise: killed processes leave no shared memory behind. The control has no launcher's mark.

Cause: a holder (ring/holder.py) keeps the ring, so that the next feeder can send its samples.
"""

import os

from _rig import CONTROL, main

from headrace.ring.holder import held_bytes

RANK = """
import os, sys, time, numpy as np
out = Producer(sys.argv[1], node="node")
out.put(0, x=np.ones((8, 1 << 17)))
time.sleep(1)
os.kill(os.getpid(), 9)
"""


def check(top):
    from tests.producer.rig import World

    os.environ |= {} if CONTROL else {"HEADRACE_LAUNCH_0": "rank-0"}
    world = World(top)
    try:
        world.spawn_rank(RANK).wait()
        world.run_for(2)
        left = held_bytes(world.run, "node", 10)
    finally:
        world.close()
    return left > 0, f"2 s after the kill, {left} bytes of the ring are left"


main(check)
