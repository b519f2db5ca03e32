"""The end of a run must not wait for a far slower trainer to use up its stager's samples."""

from dataclasses import replace

from msgspec import structs

from headrace.core.config import SimulationSettings
from headrace.core.records import Phase
from tests.simulator.checks import Checks
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.world import World


def test_its_group_takes_a_slow_trainers_samples_at_the_end_and_none_is_dropped():
    load = {"homes": (0, 1, 2), "stagers": 3, "feeders": 1, "ranks": 1, "step_s": 0.2, "lot_samples": 8}
    scenario = replace(draw(0), **load, batch=16, compute_s=0.05, ending="stop")
    scenario = replace(scenario, config=structs.replace(scenario.config, simulation=SimulationSettings(1)))
    world = World(0, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(2)
        site.of("trainer")[0].program.slowness = 40
        world.run(20)
        site.stopping, site.resuming = True, False
        world.run(20)  # by itself, it needs 38 simulated seconds
        assert site.truth.head.phase is Phase.CLOSED
        checks = Checks(site)
        assert not list(checks.violations())
        totals = checks.ledger.totals()
        assert totals["used"] == totals["staged"] > 0
