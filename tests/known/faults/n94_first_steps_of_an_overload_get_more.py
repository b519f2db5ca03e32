"""N94. In an overload the first two steps get more than their share, and the third less.

Promise (docs/reference/guarantees.md): what is kept matches what was offered, by time too.

What happens, in the simulator: at three times what the trainers take, one of the first three steps is over a
fifth off its share of the fresh samples. The control has a light load.

Cause: the load is not in doubt until the third step, so the first two are trained on unthinned (bug 861).
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator.test_fair_over_time import running

    with running(0.5 if CONTROL else 3, step_s=2) as run:
        run.world.run(50)
        run.finish()
    first = (run.used / run.offered * run.offered.sum() / run.used.sum())[:3]
    return abs(first - 1).max() > 0.2, f"the first steps got {first.round(2)} of their share"


main(check)
