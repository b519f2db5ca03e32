"""N45. If a rank and its feeder are of different releases, puts made before the feeder looked are in no count.

Promise (P1): "Offered = used + dropped", each drop with its reason.

What happens: a rank's ring is given another release's mark. Its three puts say that they kept 24 samples, and
the feeder then reports none of them as offered or dropped. The control leaves the mark alone.

Cause: the rank learns of the mismatch only from the feeder, which reads nothing of such a ring but its rank
(`OtherVersion`, feeder/service.py).
"""

import contextlib
import mmap

import numpy as np
from _rig import CONTROL, main

import headrace
from headrace.core.records import Started, Unrecorded


def check(top):
    from tests.producer.rig import World

    world = World(top)
    try:
        world.feeder()  # which runs only when the world does
        out, path = world.producer_and_ring()
        if not CONTROL:
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 8) as header:
                header[:] = b"HEADRNG0"
        kept = 0
        with contextlib.suppress(headrace.HeadraceError), out:
            for step in range(3):
                kept += out.put(step, x=np.ones((8, 4), "f4")).kept
            world.until(lambda: world.keeper.of(Started) or world.keeper.counts["offered"] == kept, 20)
        world.run_for(1.5)
        counted = world.keeper.counts["offered"] or sum(row.samples for row in world.keeper.of(Unrecorded))
    finally:
        world.close()
    return counted < kept, f"the receipts say that {kept} were kept, and the feeder reported {counted}"


main(check)
