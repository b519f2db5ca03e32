"""Many stagers and one trainer, as when a run's trainers are still starting or most have left."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from msgspec import structs

from headrace.core.messages import PARTNERS
from headrace.core.settings.config import SimulationSettings
from headrace.core.stored.records import Phase
from tests.simulator.checks import Checks
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.world import World

BUFFER_BLOCKS = 32


@contextmanager
def without_trainers(stagers: int, put_samples: int, step_s: float) -> Iterator[tuple[World, Site]]:
    """A calm run in rows of four, with blocks of two samples."""
    scenario = replace(draw(0), homes=(0,), stagers=stagers, feeders=1, ranks=1, block_samples=2)
    staging = structs.replace(scenario.config.staging, unseen_mb=BUFFER_BLOCKS * 1100 / 2**20, group_size=4)
    config = structs.replace(
        scenario.config,
        simulation=SimulationSettings(1),
        staging=staging,
        training=structs.replace(scenario.config.training, replay_share=0.0),
    )
    load = {"put_samples": put_samples, "step_s": step_s, "batch": 16, "compute_s": 0.03}
    scenario, world = replace(scenario, config=config, ending="stop", **load), World(0, False)
    site = Site(world, scenario)
    site.posts["trainer-0"].holds = site.posts["rank-0"].holds = 1
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(1.5)  # until every stager has joined
        start(site, "rank-0")
        yield world, site


def start(site: Site, name: str) -> None:
    site.posts[name].holds = 0
    site.restart(site.posts[name])


def fills(site: Site) -> list[float]:
    return [post.program._shuffler.buffer.fill for post in site.of("stager")]


def sample_links_from_stagers(site: Site) -> int:
    links = site.posts["stager-0"].program._shuffler.gate._links
    return sum(link.peer.process.name.startswith("stager") for link in links)


def drain(world: World, site: Site) -> None:
    """Stops the run, and checks that every sample that reached a stager was trained on."""
    site.stopping = True
    while site.truth.pointer.phase is not Phase.CLOSED and world.now < 100:
        world.run(0.5)
    world.run(1)
    checks = Checks(site)
    totals = checks.ledger.totals()
    assert totals["used"] == totals["staged"] > 0, totals
    assert not list(checks.violations())


def test_the_first_trainer_gets_every_sample_over_few_links_and_none_is_evicted():
    stagers = 24
    with without_trainers(stagers, put_samples=4 * stagers, step_s=0.5) as (world, site):
        while sum(fills(site)) < 0.4 * stagers:
            world.run(0.1)
        site.posts["rank-0"].program.finishing = True
        start(site, "trainer-0")
        most = 0
        for _ in range(200):
            world.run(0.01)
            most = max(most, sample_links_from_stagers(site))
        # Its row of four, those that hand samples over, and those whose turn has just ended.
        assert 0 < most <= 3 + 2 * PARTNERS
        drain(world, site)


def test_a_step_that_is_too_large_for_the_trainers_stager_waits_in_the_others():
    with without_trainers(16, put_samples=4 * BUFFER_BLOCKS, step_s=4.0) as (world, site):
        world.run(5)
        start(site, "trainer-0")
        world.run(8)
        drain(world, site)
