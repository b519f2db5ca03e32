"""A checkpoint that was slow to store must not be followed at once by the next, or their files pile up."""

from dataclasses import replace
from itertools import pairwise

import pytest
from msgspec import structs

from headrace.keeper.checkpoint_links import CheckpointLinks
from headrace.protocol.recovery.checkpoint import CheckpointPhase, Collected
from tests.simulator.grid import grid
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.world import World


@pytest.mark.parametrize("seed", [0, 20, 40])
def test_keepers_get_time_to_remove_old_files_after_a_slow_commit(seed, monkeypatch):
    step, asked_at = CheckpointLinks.step, []

    def every_other_is_slow(links, event):
        was_asking = links.machine.phase is CheckpointPhase.ASKING
        if isinstance(event, Collected) and len(asked_at) % 2 == 0:
            return links._host.after(max(0.0, asked_at[-1] + 3.0 - world.now), lambda: step(links, event))
        step(links, event)
        if was_asking and links.machine.phase is CheckpointPhase.STORING:
            asked_at.append(world.now)

    monkeypatch.setattr(CheckpointLinks, "step", every_other_is_slow)
    scenario = draw(seed)
    training = structs.replace(scenario.config.training, checkpoint_every_s=2.0)
    scenario = replace(scenario, config=structs.replace(scenario.config, training=training), faults_s=0.0)
    world = World(seed, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(20)
    after_slow_ones = [later - slow - 3.0 for slow, later in list(pairwise(asked_at))[1::2]]
    assert len(after_slow_ones) >= 2 and all(1.0 <= rest_s < 2.0 for rest_s in after_slow_ones)


def test_a_run_whose_stagers_are_all_lost_can_be_stopped(monkeypatch):
    monkeypatch.setattr("tests.simulator.site.PATIENCE_S", 0.0)
    with grid(3) as site:
        for post in site.of("stager", "trainer"):
            post.holds += 1
            post.process.exit()
        site.world.run(8)
        site.stopping = True
        site.world.run(30)
        assert site.truth.pointer.phase == "closed"
        assert site.truth.pointer.decision.restores is not None
