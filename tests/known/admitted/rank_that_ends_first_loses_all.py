"""A rank that ends before its feeder listens loses all that it put.

Promised: "Start order does not matter", and (P1) a light load with no faults drops nothing.
Happens: a short rank puts 100 samples and closes, and its feeder starts just afterwards. None reaches a stager. The
control is a rank that does the same after the feeder has started.
Cause: a ring is memory with no name, which lives only as long as some process holds it (ring/handover.py), and a rank
waits for nobody as it closes.
"""

import _tools as tools
import numpy as np

from tests.producer.rig import World


def judge(scratch):
    world, samples = World(scratch), np.ones((100, 4), "f4")
    try:
        with world.producer(rank=0) as out:
            early = out.put(0, x=samples)
        world.feeder()
        with world.producer(rank=1) as out:
            control = out.put(0, x=samples)
        world.until(lambda: len(world.delivered(control)) == len(samples), 20)
        world.run_for(1)
        arrived = len(world.delivered(early))
    finally:
        world.close()
    return arrived < len(samples), f"{arrived} of {len(samples)} samples reached a stager (control: all)"


tools.main(judge)
