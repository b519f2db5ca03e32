"""2024. A rank that ended with no feeder loses its samples if the run is resumed before one comes.

Promise: a light load drops nothing. In the control the run is not resumed.

Cause: `FeederService._take_held_rings` only counts such a ring, since its ending would end the new stream.
"""

import numpy as np
from _rig import CONTROL, main


def check(top):
    from tests.producer.rig import World
    from tests.producer.test_holder import holders

    world = World(top)
    try:
        with world.producer() as out:
            out.put(0, x=np.ones(8))
        world.until(lambda: holders(world))
        world.keeper.assignment.resumes = int(not CONTROL)
        world.spawn()
        world.until(lambda: not holders(world))
        world.run_for(2)
    finally:
        world.close()
    return (staged := world.keeper.counts["staged"]) < 8, f"of 8 samples, {staged} reached a stager"


main(check)
