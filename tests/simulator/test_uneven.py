"""Calm runs with very uneven trainers, ranks or samples."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

import pytest
from msgspec import structs

from headrace.core.settings.config import SimulationSettings
from headrace.core.stored.records import Phase
from tests.simulator.checks import Checks
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.world import World


@contextmanager
def calm(stagers: int, staging: dict[str, Any], **load: Any) -> Iterator[tuple[World, Site]]:
    nodes = {"homes": tuple(range(stagers)), "stagers": stagers, "feeders": 1, "ranks": 1}
    scenario = replace(draw(0), **nodes, **load, batch=16, ending="stop")
    config = structs.replace(
        scenario.config,
        simulation=SimulationSettings(1),
        staging=structs.replace(scenario.config.staging, **staging),
    )
    scenario, world = replace(scenario, config=config), World(0, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        yield world, site


@pytest.mark.parametrize(("stagers", "group_size", "slow"), [(3, 0, 1), (3, 1, 1), (5, 5, 2)])
def test_the_others_take_slow_trainers_samples_at_the_end_and_none_is_dropped(stagers, group_size, slow):
    load = {"step_s": 0.2, "put_samples": 8 * stagers // 3, "compute_s": 0.05}
    with calm(stagers, {"group_size": group_size}, **load) as (world, site):
        world.run(2)
        for trainer in site.of("trainer")[:slow]:
            trainer.program.slowness = 40
        world.run(20)
        site.stopping, site.resuming = True, False
        world.run(20)  # by itself, one needs 38 simulated seconds
        assert site.truth.pointer.phase is Phase.CLOSED
        checks = Checks(site)
        assert not list(checks.violations())
        totals = checks.ledger.totals()
        assert totals["used"] == totals["staged"] > 0
        hops = [hop for judged in checks.ledger.judged() for hop in judged.claims.hop.tolist()]
        assert max(hops) <= 3  # slow ones do not pass samples to each other


def test_the_keep_rate_is_steady_when_blocks_are_mostly_overhead():
    with calm(1, {"unseen_mb": 0.125}, step_s=0.05, put_samples=12, compute_s=0.1) as (world, site):
        world.run(30)
        site.stopping, site.resuming = True, False
        world.run(20)
        offers = [offer for judged in Checks(site).ledger.judged() for offer in judged.claims.offers]
        rates = [offer.keep_share for offer in offers if offer.put.step > 200]
        assert len(rates) > 300 and max(rates) < 1.4 * min(rates)
