"""N95. A trainer's first batches can be mostly of one rank.

Promise (docs/reference/guarantees.md): each trainer's mix matches what was offered.

What happens, in the simulator: with two equal ranks, some trainer has over 0.7 of its first 3 s from one of
them. The control looks at 10 s.

Cause: replays repeat a trainer's first few samples (journal/bugs/bug-808-*.md).
"""

from _rig import CONTROL, main


def check(top):
    from tests.simulator.test_racks import Site, World, _undisturbed, bias, mixes_over, two_racks

    worst = 0.0
    for seed in range(0, 200, 20):
        scenario, world = two_racks(seed), World(seed, False)
        site = Site(world, scenario, check_invariants=False)
        with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
            worst = max([worst, *map(bias, mixes_over(site, 10 if CONTROL else 3).values())])
    return worst > 0.2, f"a trainer had {0.5 + worst:.2f} of its samples from one rank"


main(check)
