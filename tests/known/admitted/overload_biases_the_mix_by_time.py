"""Under overload, the steps of a burst get far less than their share of the training.

Promised: the set that is kept matches what was offered, by time too. The tests' bound on the distance is 0.05.
Happens: the load is three times what the trainers take, and five times that for 6 s of 30. Only weighting each sample by
its chance puts the mix right.
Cause: the keep rate follows the load of the moment (keeper/flow/horizon.py), and the stock holds only a few steps. So each step
gets about the same number of places, however many samples it has.
"""

import _tools as tools

from tests.simulator.test_fair_over_time import distance, running


def judge(_):
    with running(3, step_s=2) as run:
        run.world.run(10)
        run.burst(5, seconds=6)
        run.world.run(14)
        run.finish()
    bias, weighted = distance(run.used, run.offered), distance(run.corrected, run.offered)
    return bias > 0.05, f"the bias by time is {bias:.2f}, and {weighted:.2f} once weighted by the chances"


tools.main(judge)
