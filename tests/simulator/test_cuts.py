"""Cuts that last. A quorum and some trainers can still reach each other, so versions must keep coming."""

from collections.abc import Callable
from dataclasses import replace
from itertools import count

import pytest
from msgspec import structs

from headrace.core.messages import Message, Slice, WantChunk
from headrace.core.settings.config import StagingSettings, TrainingSettings
from tests.simulator.checks import Checks
from tests.simulator.faults import Faults
from tests.simulator.network import End
from tests.simulator.scenario import Scenario, draw
from tests.simulator.site import Site
from tests.simulator.story import Result, _await, _play, _undisturbed
from tests.simulator.world import World

NODES = [f"node-{n}" for n in range(8)]
CUT_S, LONGEST_GAP_S = 20, 6.0

Sides = Callable[[Site], list[tuple[list[str], list[str]]]]


def leader_from_all_nodes(site: Site) -> list[tuple[list[str], list[str]]]:
    keeper = [f"keeper-{site.truth.pointer.keeper}"]
    return [(keeper, NODES), (NODES, keeper)]


def one_half_to_the_other(site: Site) -> list[tuple[list[str], list[str]]]:
    return [(NODES[:4], NODES[4:])]


@pytest.mark.parametrize("seed", range(0, 200, 20))
@pytest.mark.parametrize("sides", [leader_from_all_nodes, one_half_to_the_other])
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
        put_samples=4 * scenario.put_samples,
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


def two_rows_of_two(seed: int) -> Scenario:
    """Everybody owns slices, and no commit is due for a while."""
    scenario = draw(seed)
    config = structs.replace(
        scenario.config,
        run=structs.replace(scenario.config.run, lost_after_s=5.0),
        staging=StagingSettings(group_size=2),
        training=TrainingSettings(checkpoint_every_s=10.0),
    )
    sizes = {"stagers": 4, "homes": (0, 1, 2, 3), "slices": 4, "feeders": 1, "ranks": 1, "put_samples": 40}
    pace = {"batch": 4, "compute_s": 0.1, "step_s": 0.5, "faults_s": 0.0, "ending": "stop"}
    return replace(scenario, config=config, calm=False, **sizes, **pace)


def columns(site: Site) -> list[frozenset[str]]:
    rows = site.posts["stager-0"].program.view.layout.groups
    return [frozenset(member.name for member in column) for column in zip(*rows, strict=True)]


def cut_between(site: Site, left: frozenset[str], right: frozenset[str]) -> None:
    site.network.cuts += [(left, right), (right, left)]


def mend_and_check(site: Site, seed: int) -> None:
    for cut in list(site.network.cuts):
        site.network.mend(cut)
    _play(site, Faults(site, seed), Result(seed))
    assert list(Checks(site).violations()) == []


@pytest.mark.parametrize(("slices_before", "seed"), [(0, 0), (0, 1), (0, 2), (3, 3), (6, 4), (9, 5), (11, 6)])
def test_a_cut_while_the_mean_is_spread_undoes_no_version(slices_before: int, seed: int):
    """The columns are parted after so many of the mean's twelve slices have arrived."""
    world, scenario = World(seed, False), two_rows_of_two(0)
    site = Site(world, scenario)
    truth, arrived = site.truth, count()

    def cut_the_rows(end: End, message: Message) -> None:
        is_of_the_mean = isinstance(message, Slice) and (message.stage, message.base) == (2, 20)
        if is_of_the_mean and next(arrived) == slices_before:
            cut_between(site, *columns(site))

    with scenario.scaled_down(truth.spec.nbytes), _undisturbed(world):
        site.network.show = cut_the_rows
        _await(world, 10, lambda: "" if site.network.cuts else "version 21 never came")
        site.network.show = None
        _await(world, 10 - world.now, lambda: "" if 22 in truth.decided else "training has stopped")
        mend_and_check(site, 0)
    assert all(version.decision.restores is None for number, version in truth.decided.items() if number)


def test_stagers_that_are_still_cut_off_do_not_come_back_to_stall_the_rest():
    world, scenario = World(0, False), two_rows_of_two(0)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        _await(world, 20, lambda: "" if len(site.truth.updates) > 20 else "nothing is trained")
        lonely = frozenset(["node-0"])
        cut_between(site, lonely, frozenset(NODES[1:4]))
        world.run(5)
        for _ in range(20):
            versions = len(site.truth.updates)
            world.run(0.4)
            assert len(site.truth.updates) > versions
        mend_and_check(site, 0)


@pytest.mark.parametrize("seed", [0, 20, 40])
def test_a_network_that_suddenly_slows_down_is_waited_for(seed: int):
    scenario = two_rows_of_two(seed)
    scenario = replace(
        scenario, config=structs.replace(scenario.config, staging=StagingSettings(group_size=4))
    )
    world = World(seed, False)
    site = Site(world, scenario)
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        _await(world, 20, lambda: "" if len(site.truth.updates) > 10 else "nothing is trained")
        stagers = [post.process for post in site.of("stager")]
        site.network.latency_s = 0.1
        _await(world, 20, lambda: "" if len(site.truth.updates) > 15 else "training has stopped")
        assert all(stager.alive for stager in stagers)  # none was given up as lost
        site.network.latency_s = scenario.latency_s
        mend_and_check(site, seed)


def test_a_donor_that_only_trickles_does_not_hold_up_the_commits():
    world, scenario = World(0, False), two_rows_of_two(0)
    site = Site(world, scenario)
    slow: list[End] = []

    def slow_the_first_donor(end: End, message: Message) -> None:
        from_a_keeper = isinstance(message, WantChunk) and end.peer.process.name.startswith("keeper")
        if from_a_keeper and (not slow or end.process is slow[0].peer.process):
            slow.append(end.peer)
            end.peer.hold(True)

    def trickle() -> str:
        for end in slow:
            end.received += 1
        return "" if site.truth.seen_commit > 0 else "nothing is committed"

    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        _await(world, 20, lambda: "" if len(site.truth.updates) > 10 else "nothing is trained")
        site.network.show = slow_the_first_donor
        _await(world, 20, trickle)
        assert slow
        mend_and_check(site, 0)
