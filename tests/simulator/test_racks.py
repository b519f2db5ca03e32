"""Rows that keep within racks: every trainer still sees every rank, and a whole rack can be lost."""

from collections import Counter, defaultdict
from dataclasses import replace

import pytest

from tests.simulator.site import Site
from tests.simulator.story import _await, _undisturbed
from tests.simulator.test_cuts import mend_and_check, two_rows_of_two
from tests.simulator.world import World


@pytest.mark.parametrize("seed", [0, 20])
def test_the_shuffle_crosses_racks_and_training_outlives_one(seed: int):
    sizes = {"stagers": 8, "homes": tuple(range(8)), "feeders": 2, "ranks": 2, "lot_samples": 60}
    scenario, world = replace(two_rows_of_two(seed), racks=2, **sizes), World(seed, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(60)  # in 10 s, chance alone takes one seed in seven beyond even 0.35 or 0.65
        rows = site.posts["stager-0"].program.view.layout.groups
        assert [len({member.rack for member in row}) for row in rows] == [1] * 4
        mixes: defaultdict[int, Counter[int]] = defaultdict(Counter)
        for gradient in site.truth.gradients.values():
            for part in gradient.parts:
                mixes[gradient.trainer][part.span.lot.rank] += len(part.span)
        assert len(mixes) == 8
        assert all(0.4 < mix[0] / mix.total() < 0.6 for mix in mixes.values())

        rack = [post for post in site.of("stager", "trainer") if int(post.machine[-1]) % 2]
        for post in rack:
            post.holds += 1
            post.process.exit()
        versions = len(site.truth.updates)
        _await(world, 5, lambda: "" if len(site.truth.updates) > versions + 5 else "training has stopped")
        for post in rack:
            post.holds -= 1
            site.restart(post)
        mend_and_check(site, seed)
