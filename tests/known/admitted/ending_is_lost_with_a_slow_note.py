"""A rank's ending is lost if the run's file system is slow, and its feeder dies just after the close.

Promised: the stream ends once every rank has finished, with no step by hand beyond restarting processes.
Happens: the feeder's writes under `logs` hang. A rank closes, and the feeder is killed before the ledger has that. Its successor
knows of no ending, so roles that were started by hand would wait for that rank for ever. In the control nothing hangs.
Cause: the feeder answers a closing rank after 20 ms, written or not, or the rank would wait for that file system too
(journal/bugs/bug-753-rank-closes-with-no-feeder.md).
"""

import sys

import _tools as tools
import numpy as np

from headrace.core.records import Ended
from tests.producer.rig import FEEDER, World

HANG = "import time, headrace.feeder.note_taker as notes; notes.leave_ending = lambda *_: time.sleep(60)\n"


def judge(scratch):
    world = World(scratch)
    try:
        feeder = world.spawn(("" if "control" in sys.argv else HANG) + FEEDER)
        with world.producer() as out:
            receipt = out.put(0, x=np.ones(3))
            world.until(lambda: receipt.staged, 20)
            world.keeper.confirming = False
        feeder.kill()
        feeder.wait()
        world.feeder()
        world.run_for(3)
        is_lost = not world.keeper.of(Ended)
    finally:
        world.close()
    return is_lost, "the next feeder told of no ending" if is_lost else "the next feeder told of the ending"


tools.main(judge)
