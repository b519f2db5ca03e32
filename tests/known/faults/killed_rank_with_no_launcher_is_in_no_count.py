"""3020. With no launcher, what a rank put while it had no feeder is in no count if the rank is killed.

Promise (P1): every dropped sample is counted and reported.

What happens: a rank puts 8 samples and is killed, and the feeder that starts then reports none. In the control the
rank closes first.

Cause: a rank has a holder before its close only where a launcher would end it (ring/holder.py).
"""

from _rig import CONTROL, main

from headrace.core.stored.records import Started

RANK = f"""
import os, sys, numpy as np
out = Producer(sys.argv[1], node="node")
out.put(0, x=np.ones(8))
out.close() if {CONTROL} else os.kill(os.getpid(), 9)
"""


def check(top):
    from tests.producer.rig import World

    world = World(top)
    try:
        world.spawn_rank(RANK).wait()
        world.spawn()
        world.until(lambda: world.keeper.of(Started))
        world.run_for(1)
    finally:
        world.close()
    return (counted := world.keeper.counts["offered"]) < 8, f"of 8 samples, the feeder reported {counted}"


main(check)
