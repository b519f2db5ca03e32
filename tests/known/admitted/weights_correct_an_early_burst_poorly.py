"""In an overload's first 30 s, weighting by `1 / chance` no longer puts the mix of steps right.

Promised: a loss that is weighted by `1 / chance` trains on the stream as it was offered. The tests' bound on the
distance is 0.05, which this run met (0.04) before a load had to last in order to be shed.
Happens: the load is three times what the trainers take, and five times that for 6 s of 30. The weighted distance is
over 0.1. With `control` the same 30 s come once the overload is being shed.
Cause: while the load is in doubt, samples are used with a chance of 1, and the backlog is later thinned to a quarter of
a second of training (stager/shuffle.py). Those few samples stand for all the rest: without bias, but with about one to
a step here. Keeping more of them would break the bound on waits.
"""

import sys

sys.path.insert(0, ".")
from tests.simulator.test_fair_over_time import SHEDS_AFTER_S, distance, running

with running(3, step_s=2) as run:
    if "control" in sys.argv:
        run.world.run(SHEDS_AFTER_S)
    began = run.world.now
    run.world.run(10)
    run.burst(5, seconds=6)
    run.world.run(14)
    run.finish(since=began)
weighted = distance(run.corrected, run.offered)
print(
    f"{'BUG' if weighted > 0.05 else 'ok'}: the bias by time is {weighted:.2f} once weighted by the chances"
)
sys.exit(int(weighted > 0.05))
