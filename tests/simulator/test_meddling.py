"""A loop that changes its own weights between steps is stopped if it does so each time, or all is undone."""

from dataclasses import replace

import pytest
from msgspec import structs

from headrace.protocol.replica.replica import MAX_CHANGES_IN_A_ROW
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.training import TrainingLoop
from tests.simulator.world import World


@pytest.mark.parametrize(
    ("trainers", "every", "stopped"), [(1, 1, True), (1, 10, True), (3, 1, True), (3, 4, False)]
)
def test_only_a_loop_that_gets_nowhere_is_stopped(trainers, every, stopped, monkeypatch):
    errors, meddled = [], []

    def meddle(loop, when):
        if when == "after" and loop._process.name.startswith("trainer-0") and loop._submissions % every == 0:
            meddled.append(world.now)
            loop.replica.state[0, 1] += 1

    def give_up(loop, error):
        errors.append(str(error))
        loop._process.exit()

    monkeypatch.setattr(TrainingLoop, "_meddle", meddle)
    monkeypatch.setattr(TrainingLoop, "_give_up", give_up)
    scenario = draw(20)
    training = structs.replace(scenario.config.training, checkpoint_every_s=600.0)
    config = structs.replace(scenario.config, training=training)
    scenario = replace(scenario, config=config, homes=tuple(range(trainers)), stagers=trainers, faults_s=0.0)
    world = World(20, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        # A change is noticed in the next step, and the loop may make another before it is reloaded.
        while not errors and len(meddled) < 2 * MAX_CHANGES_IN_A_ROW + 2 and world.now < 120:
            world.run(0.5)
    assert len(meddled) >= 5 and any("keeps changing" in error for error in errors) == stopped
