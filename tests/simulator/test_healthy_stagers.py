"""A stager that the leader can reach is not declared lost, however slow or split the network is."""

from random import Random

import pytest

from headrace.core.stored.records import Lost
from tests.simulator.checks import Checks
from tests.simulator.grid import grid, rows, watch
from tests.simulator.site import Site
from tests.simulator.test_cuts import LONGEST_GAP_S, mend_and_check


def lost(site: Site) -> list[Lost]:
    return [e for segment in Checks(site).segments for e in segment.entries if isinstance(e, Lost)]


@pytest.mark.parametrize(("seed", "latency_s"), [(3, 0.2), (1, 0.4)])
def test_nobody_is_lost_when_round_trips_jump(seed: int, latency_s: float):
    with grid(8, seed, compute_s=0.05) as site:
        usual_s, site.network.latency_s = site.network.latency_s, latency_s
        site.world.run(15)
        site.network.latency_s = usual_s
        site.world.run(1)
        assert lost(site) == []


def test_one_that_hears_its_relays_but_cannot_answer_them_is_called_directly():
    """It gets every assignment, so it sees no reason to call the leader itself."""
    with grid(8) as site:
        keeper = site.posts[f"keeper-{site.truth.pointer.keeper}"].process
        row, relays = frozenset(rows(site)[0]), {end.peer.process.machine for end in keeper.ends if end.up}
        site.network.cuts.append((frozenset([min(row - relays)]), row))
        site.world.run(7)
        assert lost(site) == []
        mend_and_check(site, 0)


@pytest.mark.parametrize("column", range(4))  # two of these are relays to begin with
def test_one_that_can_answer_its_relays_but_not_hear_them_stays_in_touch(column: int):
    with grid(4, slices=1) as site:
        (row,) = rows(site)
        site.network.cuts.append((frozenset(row), frozenset([row[column]])))
        (view,) = (post.program.view for post in site.of("stager") if post.machine == row[column])
        site.world.run(2)
        for _ in range(10):
            before = view.assignment.heartbeat
            site.world.run(0.2)
            assert view.assignment.heartbeat > before


@pytest.mark.parametrize(
    ("stagers", "slices", "sides", "trainers"),
    [(32, 1, 2, 32), (16, 16, 3, 16), (16, 1, 16, 16), (16, 1, 2, 1)],
)
def test_a_split_across_the_rows_is_settled_in_a_few_stalls(
    stagers: int, slices: int, sides: int, trainers: int
):
    with grid(stagers, slices=slices, trainers=trainers) as site:
        names = [name for row in rows(site) for name in row]
        Random(0).shuffle(names)
        for side in range(sides):
            cut_off = frozenset(names[side::sides])
            site.network.cuts.append((cut_off, frozenset(names) - cut_off))
        assert watch(site, 7)[0] < LONGEST_GAP_S
        assert lost(site) == []


def test_a_large_grids_leader_that_hears_nobody_is_replaced_before_it_declares_all_lost():
    """At the second cut, the one keeper that reaches them has just failed to, and so does not hurry."""
    with grid(4, stands_for=512) as site:
        first = frozenset([f"keeper-{site.truth.pointer.keeper}"])
        keepers, nodes = (frozenset(post.machine for post in site.of(role)) for role in ("keeper", "stager"))
        for cut_off in (first, keepers - first):
            site.network.cuts[:] = [(cut_off, nodes), (nodes, cut_off)]
            assert watch(site, 12)[1] > 10
        assert lost(site) == []
