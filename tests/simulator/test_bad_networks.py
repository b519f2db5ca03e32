"""Links that lose packets or are thin, with no process at fault. Nobody should be left out or replaced."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

import pytest
from msgspec import structs

from tests.simulator.site import Site
from tests.simulator.story import _await, _undisturbed
from tests.simulator.test_cuts import NODES, mend_and_check, two_rows_of_two
from tests.simulator.world import World

SECONDS = 30


@contextmanager
def training_on_six_nodes(seed: int, draws: int = 0) -> Iterator[Site]:
    scenario = two_rows_of_two(seed)
    config = structs.replace(
        scenario.config,
        run=structs.replace(scenario.config.run, keepers=tuple(f"keeper-{n}:7400" for n in range(3))),
        training=structs.replace(scenario.config.training, update_log_mb=0.005),
    )
    sizes = {"stagers": 6, "homes": tuple(range(6)), "slices": 6, "compute_s": 0.05, "latency_s": 1e-4}
    scenario, world = replace(scenario, config=config, **sizes), World(seed + draws, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        _await(world, 20, lambda: "" if len(site.truth.updates) > 20 else "nothing is trained")
        yield site
        site.network.loss, site.network.bytes_per_s = 0.0, {}
        mend_and_check(site, seed)


def contributors(site: Site, since: float) -> int:
    return sum(post.program.contributed_at > since for post in site.of("trainer"))


@pytest.mark.parametrize("seed", [0, 20])
def test_links_that_are_all_thin_are_waited_for(seed: int):
    with training_on_six_nodes(seed) as site:
        site.network.bytes_per_s = dict.fromkeys(NODES, site.truth.spec.nbytes / 5)
        site.world.run(SECONDS)
        assert contributors(site, site.world.now - SECONDS / 2) > 3


def test_one_thin_link_does_not_set_the_pace():
    with training_on_six_nodes(0) as site:
        counts = [len(site.truth.updates)]
        for rates in {}, {"node-0": site.truth.spec.nbytes / 5}:
            site.network.bytes_per_s = rates
            site.world.run(10)
            counts.append(len(site.truth.updates))
        assert counts[2] - counts[1] > 0.7 * (counts[1] - counts[0])


@pytest.mark.parametrize("draws", range(3))
def test_a_trainer_that_was_left_alone_waits_for_the_rest_to_catch_up(draws):
    """Alone it makes several versions a second, and a link carries an update in two seconds."""
    with training_on_six_nodes(0, draws) as site:
        cuts = [(frozenset([node]), frozenset(NODES)) for node in NODES]
        site.network.cuts += cuts
        site.world.run(6)
        assert contributors(site, site.world.now - 1) == 1
        site.network.bytes_per_s = dict.fromkeys(NODES, site.truth.spec.nbytes / 2)
        for cut in cuts:
            site.network.mend(cut)
        site.world.run(20)
        assert contributors(site, site.world.now - 10) == 6


def test_a_keeper_whose_heartbeats_are_held_up_is_not_replaced_again_and_again():
    """The first long delay may look like a pause, since none was seen before it."""
    for seed in 20, 40:
        with training_on_six_nodes(seed) as site:
            term, site.network.loss = site.truth.pointer.term, 0.05
            site.world.run(SECONDS)
            assert site.truth.pointer.term <= term + 1
