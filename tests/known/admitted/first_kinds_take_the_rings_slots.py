"""When a step has more kinds than the ring has slots for, those that are put last lose every put.

Promise: when room is short, no kind is favoured. The real table holds 3,968 puts, which Python reaches only
near its deadline, so the table is made 16 times smaller here. Cause: a kind's boxes take turns for slots,
but a kind with one put a step just takes the next. `control` puts few enough kinds.
"""

import sys
import tempfile
from functools import partial
from pathlib import Path

import numpy as np

from headrace.producer import producer

sys.path.insert(0, str(Path(__file__).parents[3]))
from tests.producer.rig import World

KINDS, STEPS, LEARNING = 100 if "control" in sys.argv else 400, 8, 2

producer.Geometry = partial(producer.Geometry, slots=512)
x, kept = np.ones((1, 4), "f4"), np.zeros(KINDS)
with tempfile.TemporaryDirectory() as scratch:
    world = World(Path(scratch), groups=1, members=1)
    world.feeder()
    out = world.producer()
    for step in range(STEPS):
        receipts = [out.put(step, f"k{kind}", x=x) for kind in range(KINDS)]
        kept += [receipt.kept * (step >= LEARNING) for receipt in receipts]
        world.until(lambda receipts=receipts: all(each.staged for each in receipts if each.kept))
        world.run_for(0.5)  # for their records to be confirmed, which frees the slots
    world.close()
first, last = (part.mean() / (STEPS - LEARNING) for part in (kept[:50], kept[-50:]))
print(f"{first:.0%} of the first kinds' puts were kept, and {last:.0%} of the last")
sys.exit(int(first - last > 0.25))
