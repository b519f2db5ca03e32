"""Rows that keep within racks: every trainer still sees every rank, and a whole rack can be lost."""

from collections import Counter, defaultdict
from dataclasses import replace

import pytest

from tests.simulator.site import Site
from tests.simulator.story import _await, _undisturbed
from tests.simulator.test_cuts import mend_and_check, two_rows_of_two
from tests.simulator.world import World


def mixes_over(site: Site, seconds: float) -> dict[int, Counter[int]]:
    """Runs for so long, and counts each trainer's samples by rank."""
    earlier = set(site.truth.gradients)
    site.world.run(seconds)
    mixes: defaultdict[int, Counter[int]] = defaultdict(Counter)
    for key, gradient in site.truth.gradients.items():
        if key not in earlier:
            for part in gradient.parts:
                mixes[gradient.trainer][part.span.put.rank] += len(part.span)
    return mixes


def bias(mix: Counter[int]) -> float:
    return abs(mix[0] / mix.total() - 0.5)


@pytest.mark.parametrize("seed", [0, 20, 200, 240])  # in the last two, some stagers join well after the first
def test_the_shuffle_crosses_racks_and_training_outlives_one(seed: int):
    sizes = {"stagers": 8, "homes": tuple(range(8)), "feeders": 2, "ranks": 2, "put_samples": 60}
    scenario, world = replace(two_rows_of_two(seed), racks=2, **sizes), World(seed, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        windows = [mixes_over(site, 10) for _ in range(6)]
        rows = site.posts["stager-0"].program.view.layout.groups
        assert [len({member.rack for member in row}) for row in rows] == [1] * 4
        assert all(len(mixes) == 8 for mixes in windows)
        for trainer in windows[0]:
            assert bias(sum((mixes[trainer] for mixes in windows), Counter())) < 0.1
        assert all(bias(mix) < 0.15 for mixes in windows for mix in mixes.values())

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
