"""N76. A rank that waits for a core is held for over 500 ms, and goes on copying.

Promise (P1): the simulation is never blocked for more than 500 ms a step.

What happens: 24 ranks share one core, and each puts 32 MB a step. The longest put takes over 500 ms and keeps its
samples, though it could have dropped them and returned. In the control there is one rank.

Cause: the deadline goes by `Stopwatch.own_now` (producer/budget.py), which leaves out waits for a core.
"""

import os

from _rig import CONTROL, main

RANKS, STEPS = 1 if CONTROL else 24, 3
RANK = """
import os, pathlib, sys, time, numpy as np

top, x = pathlib.Path(sys.argv[1]), np.ones((512, 16384), "f4")
with Producer(top, rank={rank}, node="node") as out:
    (top / "{rank}.ready").touch()
    while not (top / "go").exists():
        time.sleep(0.05)
    os.sched_setaffinity(0, [{core}])
    puts = []
    for step in range({steps}):
        began = time.monotonic()
        kept = out.put(step, x=x).kept
        puts.append((round(1e3 * (time.monotonic() - began)), kept))
    (top / "{rank}.longest").write_text("%d %d" % max(puts))
"""


def check(top):
    from tests.producer.rig import World

    world, core = World(top, "[simulation]\nring_mb = 40\n"), max(os.sched_getaffinity(0))
    try:
        world.spawn()
        ranks = [world.spawn_rank(RANK.format(rank=rank, core=core, steps=STEPS)) for rank in range(RANKS)]
        world.until(lambda: len([*top.glob("*.ready")]) == RANKS)
        world.run_for(1)
        (top / "go").touch()
        world.until(lambda: all(rank.poll() is not None for rank in ranks))
    finally:
        world.close()
    longest_ms, kept = max([*map(int, path.read_text().split())] for path in top.glob("*.longest"))
    return (
        longest_ms > 500 and kept > 0,
        f"the longest put took {longest_ms} ms, and kept {kept} of 512 samples",
    )


main(check)
