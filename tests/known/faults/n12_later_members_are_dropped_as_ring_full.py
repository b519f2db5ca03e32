"""N12. An ensemble's later members are dropped as `ring_full` while no stager takes what earlier ones left.

Promise (P1): each drop has its true reason, and "a light load with no faults drops nothing".

What happens: as a run begins, six members put 4 MB each into rings of 10 MB, on a node that allows 1,000 MB. The
stagers come 3 s later. Members are dropped as `ring_full`, though no ring was half full and the node's memory was
nearly free. In the control the stagers are there from the start.

Cause: the feeder lets all finished members together keep only as much as the running ranks' rings could
(`_most_ring_bytes`, feeder/feeder.py), whatever `memory_mb` allows.
"""

import os

import msgspec
import numpy as np
from _rig import CONTROL, main

from headrace.core.layout import Layout


def check(top):
    from tests.producer.rig import World

    os.environ["HEADRACE_LOCAL_RANKS"] = "1"
    world = World(top, "[simulation]\nmemory_mb = 1000\nring_mb = 10\nranks_per_member = 1\n")
    try:
        if not CONTROL:
            world.publish([])
        world.feeder()
        receipts = []
        for member in range(6):
            with world.producer(member=member) as out:
                world.run_for(0.1)
                receipts.append(out.put(0, x=np.ones((64, 1 << 16), "u1")))
                world.run_for(0.2)
            world.run_for(0.3)
        world.run_for(3)
        if not CONTROL:
            world.publish(world.groups)
            layout = msgspec.msgpack.decode(world.keeper.assignment.layout, type=Layout)
            world.keeper.assignment.layout = msgspec.msgpack.encode(Layout(2, layout.groups))
        world.until(lambda: world.delivered(receipts[0]), 10)
        world.run_for(2)
        arrived = [len(world.delivered(each)) for each in receipts]
        counts = dict(world.keeper.counts)
    finally:
        world.close()
    return bool(
        counts.get("dropped/ring_full")
    ), f"of each member's 64 samples, {arrived} arrived; the counts are {counts}"


main(check)
