"""A loop that changes its own weights between steps is stopped the first time, and no version is undone."""

from dataclasses import replace

import pytest
from msgspec import structs

from tests.simulator.model import CHANGED
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.world import World


@pytest.mark.parametrize("trainers", [1, 3])
def test_the_first_change_stops_the_loop_and_undoes_nothing(trainers):
    scenario = draw(20)
    training = structs.replace(scenario.config.training, checkpoint_every_s=600.0)
    config = structs.replace(scenario.config, training=training)
    scenario = replace(scenario, config=config, homes=tuple(range(trainers)), stagers=trainers, faults_s=0.0)
    world = World(20, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(60, lambda: len(site.truth.updates) >= 10)
        loop = site.posts["trainer-0"].program
        loop.meddling = "after"
        world.run(60, lambda: len(site.truth.updates) >= 30)
    assert loop.failures == [CHANGED] and len(site.truth.updates) >= 30
    assert all(each.decision.restores is None for each in site.truth.decided.values())
