"""A simulation node that is cut off from the keepers for the whole run, and shares no directory with them.

Seed 201664 found that its rank was in no open range, unless the ranks had been declared (I19).
"""

from dataclasses import replace

import pytest
from msgspec import structs

from headrace.core.settings.config import SimulationSettings
from headrace.core.stored.records import Phase
from headrace.ledger.fates import ANY_RANK
from tests.simulator.checks import Checks
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import _undisturbed
from tests.simulator.world import World


@pytest.mark.parametrize(("declared", "ranges"), [(0, [(ANY_RANK, 0, 0)]), (2, [(1, 0, 0)])])
def test_its_rank_is_in_an_open_range_whether_or_not_the_ranks_were_declared(declared, ranges):
    scenario = replace(draw(0), homes=(0,), stagers=1, feeders=2, ranks=2, calm=False, ending="amid_faults")
    config = structs.replace(scenario.config, simulation=SimulationSettings(declared))
    scenario, world = replace(scenario, config=config), World(0, False)
    site = Site(world, scenario)
    others = frozenset(post.machine for post in site.posts.values()) - {"sim-1"}
    site.network.cuts.append((frozenset(["sim-1"]), others))
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(3)
        site.posts["rank-0"].program.finishing = True
        world.run(2)
        site.stopping = True
        world.run(10)
        assert site.truth.pointer.phase is Phase.CLOSED
        site.truth.notes.pop("sim-1", None)
        checks = Checks(site)
        assert {put.rank for put in site.truth.puts} == {0, 1}
        assert {put.rank for put in checks.ledger.lots()} == {0}
        assert checks.ledger.open_ranges() == ranges
        assert not list(checks.violations())
