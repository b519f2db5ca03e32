"""N64. A rank's ending is lost if the run's file system hangs, its feeder dies, and the next has another /dev/shm.

Promise: a run ends when its ranks have.

What happens, with real feeders and a stand-in keeper: the first feeder's note of the ending never gets written. It
answers the closing rank, and is killed. The next starts as in a new container, and never reports that ending, for
which roles that were started by hand would wait for ever. In the control it has the same /dev/shm.

Cause: the only other copy of the note is a spare in /dev/shm (ring/endings.py).
"""

import sys

import numpy as np
from _rig import CONTROL, CannotTell, main, start

from headrace.core.stored.records import Ended, Started
from headrace.ring.endings import endings_of_node

HANG = "import time, headrace.feeder.note_taker as notes; notes.leave_ending = lambda *_: time.sleep(600)\n"
CONTAINER = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]


def check(top):
    from tests.producer.rig import FEEDER, World

    world = World(top)
    try:
        feeder = world.spawn(HANG + FEEDER)
        with world.producer() as out:
            receipt = out.put(0, x=np.ones(3))
            world.until(lambda: receipt.staged)
        feeder.kill()
        feeder.wait()
        if endings_of_node(world.run, "node"):
            raise CannotTell("the feeder answered late, so the rank left a note itself")
        start([*CONTAINER * (not CONTROL), sys.executable, "-c", FEEDER, top], top / "log")
        world.until(lambda: len(world.keeper.of(Started)) == 2)
        world.run_for(3)
    finally:
        world.close()
    return not (ended := world.keeper.of(Ended)), f"the next feeder reported these endings: {ended}"


main(check)
