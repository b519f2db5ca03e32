"""A ring that is too small for a step gives a kind with targets far less than its part.

Promised: if the ring is too small, "each kind keeps a like part of its samples, whatever the order of the puts".
Happens: two kinds of one size, of which one is paired with its next step, and a feeder that keeps up. The ring holds two puts.
In the control it is large, and all of both kinds arrive.
Cause: producer/room.py shares the room step by step, but a pair needs room in two steps in a row, and is held across them.
"""

import _tools as tools
import numpy as np

from tests.producer.rig import World

STEPS, LEARNING, SAMPLES = 40, 10, 100


def parts_delivered(scratch, ring_mb):
    scratch.mkdir()
    world = World(scratch, f"[simulation]\nring_mb = {ring_mb}", groups=1, members=1, every_s=0.002)
    try:
        world.feeder()
        receipts = {"plain": [], "paired": []}
        with world.producer() as out:
            out.declare("paired", bunch=1, target_after=1, match="@row")
            for step in range(STEPS):
                for kind, own in receipts.items():
                    own.append(out.put(step, kind, x=np.ones((SAMPLES, 14_000), "u1")))
                world.until(lambda: not (last := receipts["plain"][-1]).kept or last.staged, 20)
                world.run_for(0.03)
        world.run_for(0.5)
        return tuple(
            np.mean([len(world.delivered(receipt)) for receipt in own[LEARNING:-1]]) / SAMPLES
            for own in receipts.values()
        )
    finally:
        world.close()


def judge(scratch):
    if min(control := parts_delivered(scratch / "control", 64)) < 1:
        raise tools.CannotTell(f"a large ring delivered only {control}")
    plain, paired = parts_delivered(scratch / "small", 3)
    if min(plain, paired) > 0.9 or not plain:
        raise tools.CannotTell(f"the ring was not too small, or nothing arrived: {plain}, {paired}")
    return (
        paired < plain / 2,
        f"{paired:.0%} of the pairs reached a stager, and {plain:.0%} of the plain kind",
    )


tools.main(judge)
