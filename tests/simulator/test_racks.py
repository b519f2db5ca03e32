"""Rows that keep within racks: every trainer still sees every rank, and a whole rack can be lost."""

from collections import Counter, defaultdict
from dataclasses import replace

import pytest

from headrace.feeder.sender import Sender
from tests.simulator.scenario import Scenario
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


def two_racks(seed: int) -> Scenario:
    sizes = {"stagers": 8, "homes": tuple(range(8)), "feeders": 2, "ranks": 2, "put_samples": 60}
    return replace(two_rows_of_two(seed), racks=2, **sizes)


@pytest.mark.parametrize("seed", [40, 60, 80, 100, 220, 600, 620, 660, 740, 760])
def test_every_trainer_has_an_even_mix_from_its_first_seconds(seed: int):
    scenario, world = two_racks(seed), World(seed, False)
    site = Site(world, scenario, check_invariants=False)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        mixes = mixes_over(site, 10)
    assert len(mixes) == 8 and max(map(bias, mixes.values())) < 0.15


@pytest.mark.parametrize("seed", [0, 20, 200, 240])  # in the last two, some stagers join well after the first
def test_the_shuffle_crosses_racks_and_training_outlives_one(seed: int):
    scenario, world = two_racks(seed), World(seed, False)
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


def test_a_new_leader_before_the_first_version_leaves_the_feeders_their_stagers(monkeypatch):
    steer, sizes = Sender.steer, []

    def noting_steer(sender, layout, *arguments):
        sizes.append(len(layout.members()))
        steer(sender, layout, *arguments)

    monkeypatch.setattr(Sender, "steer", noting_steer)
    scenario, world = replace(two_rows_of_two(0), step_s=0.05), World(0, False)
    site = Site(world, scenario)
    for trainer in site.of("trainer"):
        trainer.holds += 1
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(6)
        term, sizes[:] = site.truth.pointer.term, []
        for keeper in site.of("keeper"):
            keeper.process.exit()
            world.run(6)
    assert site.truth.pointer.term > term and set(sizes) == {4}
