"""Cuts that last. A quorum and some trainers can still reach each other, so versions must keep coming."""

from collections.abc import Callable
from dataclasses import replace

import pytest
from msgspec import structs

from tests.simulator.checks import Checks
from tests.simulator.faults import Faults
from tests.simulator.scenario import draw
from tests.simulator.site import Site
from tests.simulator.story import Result, _play, _undisturbed
from tests.simulator.world import World

NODES = [f"node-{n}" for n in range(8)]
CUT_S, LONGEST_GAP_S = 20, 6.0

Sides = Callable[[Site], list[tuple[list[str], list[str]]]]


def active_keeper_from_all_nodes(site: Site) -> list[tuple[list[str], list[str]]]:
    keeper = [f"keeper-{site.truth.head.keeper}"]
    return [(keeper, NODES), (NODES, keeper)]


def one_half_to_the_other(site: Site) -> list[tuple[list[str], list[str]]]:
    return [(NODES[:4], NODES[4:])]


@pytest.mark.parametrize("seed", range(0, 200, 20))
@pytest.mark.parametrize("sides", [active_keeper_from_all_nodes, one_half_to_the_other])
def test_versions_keep_coming_during_a_long_cut(sides: Sides, seed: int):
    scenario = draw(seed)
    run = structs.replace(
        scenario.config.run, keepers=tuple(f"keeper-{n}:7400" for n in range(3)), lost_after_s=5.0
    )
    scenario = replace(
        scenario,
        config=structs.replace(scenario.config, run=run),
        stagers=8,
        homes=tuple(range(8)),
        lot_samples=4 * scenario.lot_samples,
        faults_s=0.0,
    )
    world = World(seed, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        world.run(5)
        cuts = [(frozenset(left), frozenset(right)) for left, right in sides(site)]
        site.network.cuts += cuts
        versions, moved_at = len(site.truth.updates), world.now
        for _ in range(10 * CUT_S):
            world.run(0.1)
            if len(site.truth.updates) > versions:
                versions, moved_at = len(site.truth.updates), world.now
            assert world.now - moved_at < LONGEST_GAP_S
        for cut in cuts:
            site.network.mend(cut)
        _play(site, Faults(site, seed), Result(seed))  # everybody contributes again, and the run closes
        # What a cut costs may be dropped, although this load is light.
        site.scenario = replace(scenario, calm=False)
        assert list(Checks(site).violations()) == []
