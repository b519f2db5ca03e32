"""8041. A put that finds no feeder raises SIGCHLD in the simulation. The control has no launcher's mark.

Promise (headrace.h): no call raises a signal.

Cause: the holder (ring/holder.py, clients/c/src/holder.c) is started through a shell that is the rank's child.
"""

import os

from _rig import CONTROL, main

RANK = """
import os, signal, sys, time, numpy as np
out = Producer(sys.argv[1], node="node")
signal.signal(signal.SIGCHLD, lambda *_: os._exit(17))
out.put(0, x=np.ones(8))
time.sleep(2)
os._exit(0)
"""


def check(top):
    from tests.producer.rig import World

    os.environ |= {} if CONTROL else {"HEADRACE_LAUNCH_0": "rank-0"}
    world = World(top)
    try:
        code = world.spawn_rank(RANK).wait()
        world.run_for(0.5)  # for the holder's sign, by which it is ended
    finally:
        world.close()
    return code == 17, f"the rank exited with {code}, where 17 stands for SIGCHLD"


main(check)
