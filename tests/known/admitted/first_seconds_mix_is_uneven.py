"""In a run's first ten seconds, a trainer's samples come mostly from one of two equal ranks.

Promised: each trainer's mix over short windows matches what was offered. tests/simulator/test_racks.py holds that to
0.35 to 0.65 over 10 s, but only for seeds 0 and 20, which pass. This is the same test over more seeds.
Cause: the first step or two reach only the stagers that joined first, each from one feeder, and replays then repeat those
samples (stager/batching.py, `BatchServer.serve`, waits only MIXED_AFTER_S, and counts blocks and not their sources).
"""

from dataclasses import replace
from multiprocessing import Pool

import _tools as tools


def worst_bias(seed):
    from tests.simulator.site import Site
    from tests.simulator.story import _undisturbed
    from tests.simulator.test_cuts import two_rows_of_two
    from tests.simulator.test_racks import bias, mixes_over
    from tests.simulator.world import World

    sizes = {"stagers": 8, "homes": tuple(range(8)), "feeders": 2, "ranks": 2, "put_samples": 60}
    scenario, world = replace(two_rows_of_two(seed), racks=2, **sizes), World(seed, False)
    site = Site(world, scenario, check_invariants=False)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        return max(map(bias, mixes_over(site, 10).values()))


def judge(_):
    seeds = range(0, 800, 20)
    with Pool(4) as pool:
        over = {
            seed: round(bias, 2) for seed, bias in zip(seeds, pool.map(worst_bias, seeds)) if bias >= 0.15
        }
    return bool(over), f"{len(over)} of {len(seeds)} seeds break the bound of 0.15 in the first 10 s: {over}"


if __name__ == "__main__":
    tools.main(judge)
