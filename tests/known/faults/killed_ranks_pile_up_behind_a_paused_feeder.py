"""7022. While a feeder is paused, the rings of killed ranks are not counted against `memory_mb`.

Promise (docs/configuration.md): `simulation.memory_mb` bounds what Headrace takes on a simulation node.

What happens: with `memory_mb = 128`, four starts of a rank each fill a ring and are killed. All four wait in the
feeder's socket. In the control they close.

Cause: a rank notes its ring's size only as it closes (ring/endings.py).
"""

from _rig import CONTROL, main

RANK = f"""
import os, sys, numpy as np
out = Producer(sys.argv[1], node="node")
with open(sys.argv[1] + "/kept", "a") as file:
    print(sum(out.put(step, x=np.ones((4, 1 << 20), "u1")).kept for step in range(20)), file=file)
out.close() if {CONTROL} else os.kill(os.getpid(), 9)
"""


def check(top):
    from tests.producer.rig import World

    world = World(top, "[simulation]\nmemory_mb = 128\n")
    try:
        world.feeder()  # which runs only when the world does
        for _ in range(4):
            world.spawn_rank(RANK).wait()
    finally:
        world.close()
    kept_mb = list(map(int, (top / "kept").read_text().split()))
    return sum(kept_mb) > 128, f"the rings hold {kept_mb} MB, on a node that allows 128"


main(check)
