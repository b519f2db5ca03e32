"""A light load with no faults drops samples if the trainers' machine is busy for a few seconds.

Promised (P1): a light load with no faults drops nothing.
Happens: the load is half of what the trainers take, and the buffers could hold hours of it. For 10 s of 60 the trainers
are five times slower. Samples are shed. The control, with `stock = "memory"`, uses them all.
Cause: keeper/horizon.py, `Horizon._is_overloaded`, goes by the last few seconds, so it takes a passing slowdown, or a
burst, for an overload. The stock is then thinned to a few seconds of that intake.
"""

import _tools as tools

from tests.simulator.test_fair_over_time import running


def shed(stock):
    with running(0.5, step_s=1, stock=stock, faults=True) as run:
        for slowness, seconds in (1, 15), (5, 10), (1, 35):
            for post in run.site.of("trainer"):
                if post.program:
                    post.program.slowness = slowness
            run.world.run(seconds)
        run.finish()
    return int((run.offered - run.used).sum()), int(run.offered.sum())


def judge(_):
    if control := shed("memory")[0]:
        raise tools.CannotTell(f"the control left {control} unused")
    unused, offered = shed("steps")
    return unused > 0, f"{unused} of {offered} samples were shed (control: none)"


tools.main(judge)
