"""Where versions are over 1.5 s apart, a trainer that applies updates more slowly than they come is left out.

Promised: a healthy, slower trainer contributes. With rounds of 0.35 s, the tests ask for two gradients in 115 versions.
Happens: in the simulator, the same story with every time eight times as long. With `control` the times are the tests'.
Cause: it skips ahead only while the run moves on, which `TrainerSession._should_skip` judges by a fixed share of
`lost_after_s`. In a longer round it is sent its updates after all.
"""

import sys

import _tools as tools

from tests.simulator.grid import grid
from tests.simulator.test_stragglers import contributions

TIMES = 1 if "control" in sys.argv else 8


def judge(_):
    with grid(2, compute_s=0.05 * TIMES) as site:
        for n, post in enumerate(site.of("trainer")):
            post.program.update_s = 0.3 * TIMES * (1 + n)
        slow = site.posts["trainer-1"].process
        slow.pause()
        site.world.run(2)
        slow.resume()
        site.world.run(2 * TIMES)
        since = site.world.now
        site.world.run(40 * TIMES)
        counts = [contributions(site, f"trainer-{n}", since) for n in range(2)]
    return counts[
        1
    ] < 2, f"the fast trainer has {counts[0]} gradients in versions, and the slow one {counts[1]}"


tools.main(judge)
