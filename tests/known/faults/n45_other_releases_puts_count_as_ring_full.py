"""N45. Puts in a ring of another release are counted as `ring_full`, though the ring was nearly empty.

Promise: each drop has its reason. The control leaves the ring's version as it is.

Cause: `Feeder.report_unreadable` writes a bare count, which has no other reason.
"""

import mmap

import numpy as np
from _rig import CONTROL, main


def check(top):
    from tests.producer.rig import World

    world = World(top)
    try:
        world.feeder()  # which runs only when the world does
        out, path = world.producer_and_ring()
        out.put(0, x=np.ones(8))
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 8) as header:
            header[:] = header[:] if CONTROL else b"HEADRNG0"
        world.until(lambda: world.keeper.counts["offered"])
    finally:
        world.close()
    return (full := world.keeper.counts["dropped/ring_full"]) > 0, f"{full} of 8 samples count as ring_full"


main(check)
