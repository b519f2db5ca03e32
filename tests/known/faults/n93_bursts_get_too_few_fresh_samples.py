"""N93. A burst's steps get too few of the fresh samples.

Promise (docs/reference/guarantees.md): what is kept, and each trainer's mix, match what was offered, by time too.

What happens, in the simulator: in an overloaded run, steps are five times as large for 4 s, and the run ends 6 s
later. Those steps get under three quarters of their share of the fresh samples. In the control they are as the rest.

Cause: a stager thins its backlog to what can be trained on within a few steps, so a large step gets little more
than a small one, and replays make up for it only later (bug 818).
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator.test_fair_over_time import running

    with running(2, step_s=2) as run:
        run.world.run(50)
        run.burst(1 if CONTROL else 5, 4)
        run.world.run(6)
        run.finish()
    burst = slice(25, 27) if CONTROL else run.offered > 2 * run.offered[0]
    due = run.offered[burst].sum() / run.offered.sum()
    fresh, served = (each[burst].sum() / each.sum() / due for each in (run.used, run.served))
    return (
        fresh < 0.75,
        f"those steps got {fresh:.2f} of their share of fresh samples, and {served:.2f} with replays",
    )


main(check)
