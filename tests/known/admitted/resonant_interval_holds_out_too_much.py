"""A simulation that puts at every 594th step has up to 38% of its outputs held out, for a declared 10%.

Promised (configuration.md): `held_out_share` is the share of the steps that is never trained on.
Happens: of 100 seeds, 8 hold out more than a quarter of 200 outputs. Independent draws would do so less than once in a million runs.
Cause: core/samples.py, `Holdout._has`. Steps are dealt among four lattices, and all the steps of one that resonates with the interval share one fate.
`control`: it puts at every 500th step.
"""

import sys

import _tools as tools


def judge(_):
    from tests.core.test_holdout import drawn, holdout

    every = 500 if "control" in sys.argv else 594
    steps = range(0, 200 * every, every)
    most = max(drawn(holdout(0.1, seed, ranks_per_member=0), 1, steps).mean() for seed in range(100))
    return most > 0.25, f"up to {most:.0%} of the outputs are held out, for a declared 10%"


if __name__ == "__main__":
    tools.main(judge)
