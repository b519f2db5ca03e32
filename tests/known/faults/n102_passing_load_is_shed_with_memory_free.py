"""N102. A load that is too heavy for 45 s is shed, though memory is free and it would have passed.

Promise (docs/concepts.md): "If the load passes, training catches up." That page also states the patience of 30 s.

What happens, in the simulator: the load is twice what the trainers take for 45 s, and 0.3 times
afterwards. The buffers of 4 GB stay nearly empty, yet samples are dropped. In the control it is heavy for 10 s.

Cause: keeper/flow/horizon.py takes a load for lasting after a fixed patience, whatever room is left.
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator.test_fair_over_time import running

    with running(0.3, step_s=2, faults=True) as run:  # which strikes nothing, but lets the rig see drops
        run.world.run(2)
        run.burst(7, 10 if CONTROL else 45)
        run.world.run(20)
        run.finish()
    shed = {reason: n for reason, n in run.dropped.items() if reason in ("thinned", "keep_rate")}
    return bool(shed), f"of {run.offered.sum():.0f} samples, these were shed: {shed}"


main(check)
