"""One machine that is slow, but alive, does not set the others' pace, and takes part again once it mends."""

from itertools import cycle

import pytest

from headrace.protocol.round.slow_nodes import SLOW_BEFORE
from tests.simulator import grey
from tests.simulator.grid import grid, watch
from tests.simulator.test_cuts import mend_and_check

SLOW = "node-3"
NODE_FAULTS = {
    "thin": lambda site: grey.thin_link(site, SLOW, 0.4),
    "thin inwards": lambda site: grey.thin_link(site, SLOW, 0.4, "in"),
    "thin outwards": lambda site: grey.thin_link(site, SLOW, 0.4, "out"),
    "lossy": lambda site: grey.lossy_link(site, SLOW, 0.05),
    "throttled": lambda site: grey.throttle(site, SLOW, 0.2, 0.05),
}


def healthy_rate(site, seconds):
    """The gradients that count in a second, from all trainers but the slow node's."""
    since = site.world.now
    site.world.run(seconds)
    return sum(at > since and name != "trainer-3" for at, name, _ in site.truth.applied) / seconds


def leader_of(site):
    return site.posts[f"keeper-{site.truth.pointer.keeper}"].program.leader


def owning_nothing(site):
    view = site.posts["stager-0"].program.view
    return {member.name for member in view.members.values() if member.id not in view.routes.owners}


@pytest.mark.parametrize("fault", NODE_FAULTS)
def test_a_slow_node_owns_nothing_until_it_has_mended(fault):
    with grid(8, compute_s=0.05, versions=20) as site:
        calm = healthy_rate(site, 2)
        mend = NODE_FAULTS[fault](site)
        site.world.run(3)
        assert healthy_rate(site, 4) > 0.9 * calm
        assert owning_nothing(site) == {SLOW}
        mend()
        mended_at, trainer = site.world.now, site.posts["trainer-3"].program
        site.world.run(20, lambda: not owning_nothing(site) and trainer.contributed_at > mended_at)
        assert not owning_nothing(site) and trainer.contributed_at > mended_at
        mend_and_check(site, 0)


PAIR_FAULTS = {
    "thin": (grey.queued_link, 0.4),
    "very thin": (grey.queued_link, 8.0),
    "thin inwards": (grey.queued_link, 0.4, "in"),
    "thin outwards": (grey.queued_link, 0.4, "out"),
    "lossy": (grey.lossy_link, 0.2),
    "throttled": (grey.throttle, 0.2, 0.05),
}


@pytest.mark.parametrize("slow", [0, 1])
@pytest.mark.parametrize("fault", PAIR_FAULTS)
def test_so_it_is_with_one_of_only_two(fault, slow):
    with grid(2, compute_s=0.05, versions=20) as site:
        (_, calm), (begin, *how) = watch(site, 6), PAIR_FAULTS[fault]
        mend = begin(site, f"node-{slow}", *how)
        site.world.run(12)
        assert watch(site, 6)[1] > 0.75 * calm
        assert leader_of(site)._rounds.slow_nodes.relieved == {site.posts[f"stager-{slow}"].program.view.me}
        mend()
        mended_at, trainer = site.world.now, site.posts[f"trainer-{slow}"].program
        site.world.run(30, lambda: trainer.contributed_at > mended_at)
        assert trainer.contributed_at > mended_at
        mend_and_check(site, 0)


def test_two_nodes_whose_links_both_turn_thin_both_go_on_training():
    with grid(2, compute_s=0.05, versions=20) as site:
        for node in 0, 1:
            grey.thin_link(site, f"node-{node}", 0.4)
        since = site.world.now
        _, versions = watch(site, 20)
        names = [name for at, name, _ in site.truth.applied if at > since]
        assert min(map(names.count, ["trainer-0", "trainer-1"])) > 0.8 * versions > 20


def test_a_new_leader_knows_who_is_slow_before_its_first_version():
    with grid(8, compute_s=0.05) as site:
        grey.thin_link(site, SLOW, 0.4)
        site.world.run(3)
        slow, term = site.posts["stager-3"].program.view.me, site.truth.pointer.term
        assert leader_of(site)._rounds.sidelined() == {slow}
        site.posts[f"keeper-{site.truth.pointer.keeper}"].process.exit()
        site.world.run(10, lambda: site.truth.pointer.term > term)
        known = len(site.truth.decided)
        site.world.run(10, lambda: len(site.truth.decided) > known)
        rounds = leader_of(site)._rounds
        assert (rounds.sidelined(), rounds.slow_nodes.why(slow)) == ({slow}, SLOW_BEFORE)


def test_a_node_that_is_a_little_slow_owns_nothing_and_still_counts():
    with grid(8, compute_s=0.2) as site:
        grey.thin_link(site, SLOW, 0.08)
        site.world.run(10, lambda: bool(owning_nothing(site)))
        site.world.run(4)
        assert owning_nothing(site) == {SLOW}
        assert site.posts["trainer-3"].program.contributed_at > site.world.now - 0.5


def test_a_slow_node_that_has_the_last_trainer_goes_on_training():
    with grid(5, compute_s=0.05) as site:
        grey.thin_link(site, SLOW, 0.4, "out")
        site.world.run(3)
        for post in site.of("trainer"):
            if post.name != "trainer-3":
                post.holds = 1
                post.process.exit()
        site.world.run(5)
        assert site.posts["trainer-3"].program.contributed_at > site.world.now - 1


def test_links_that_are_all_alike_take_slices_from_nobody():
    with grid(8, compute_s=0.05) as site:
        for node in range(8):
            grey.thin_link(site, f"node-{node}", 0.4)
        site.world.run(20, lambda: bool(owning_nothing(site)))
        assert not owning_nothing(site)


@pytest.mark.parametrize(
    "fault", [(grey.lossy_link, 0.05), (grey.throttle, 0.15, 0.05)], ids=["lossy", "throttled"]
)
def test_a_slow_leader_is_replaced_once(fault):
    with grid(4, compute_s=0.05, versions=20) as site:
        calm, (begin, *how), before = healthy_rate(site, 2), fault, site.truth.pointer
        begin(site, f"keeper-{before.keeper}", *how)
        site.world.run(6)
        assert healthy_rate(site, 6) > 0.9 * calm
        assert site.truth.pointer.term == before.term + 1


@pytest.mark.parametrize(("slow", "changes"), [((0,), 1), ((1,), 0), ((0, 1, 2), 0)], ids=str)
def test_a_leader_is_replaced_if_its_disk_alone_is_slow(slow, changes):
    with grid(4, compute_s=0.05, versions=20) as site:
        site.world.run(3)
        before = site.truth.pointer
        for keeper in slow:
            site.platters[(before.keeper + keeper) % 3].slow.append(0.2)
        site.world.run(10)
        assert site.truth.pointer.term == before.term + changes
        mend_and_check(site, 0)


def test_a_sidelined_node_gets_no_more_samples_and_its_trainer_can_leave():
    with grid(5, compute_s=0.05) as site:
        mend = grey.thin_link(site, SLOW, 0.1, "out")
        site.world.run(10, lambda: bool(leader_of(site)._rounds.sidelined()))
        site.world.run(1)
        shuffler = site.posts["stager-3"].program._shuffler
        held = shuffler.held_samples
        site.world.run(3)
        assert shuffler.held_samples == held > 0
        leaver = site.posts["trainer-3"]
        leaver.holds, leaver.program.leaving = 1, True
        site.world.run(5, lambda: not leaver.alive)
        assert not leaver.alive
        mend()
        leaver.holds = 0
        site.restart(leaver)
        mend_and_check(site, 0)


def test_short_pauses_of_one_node_after_another_cost_few_versions():
    with grid(8, compute_s=0.05, versions=20) as site:
        _, calm = watch(site, 3)
        nodes = cycle([3, 6, 1, 4, 7, 2, 5, 0])
        grey.on_and_off(site, lambda: grey.stop(site, f"node-{next(nodes)}"), 0.3, 0)
        site.world.run(1)
        assert watch(site, 3)[1] > 0.9 * calm


def slow_swaps(site):
    site.consensus.sync_s = 0.3
    return lambda: setattr(site.consensus, "sync_s", 0.0)


@pytest.mark.parametrize(
    ("fault", "why", "nodes"),
    [
        (lambda site: grey.stop(site, SLOW), "silent stagers", [SLOW]),
        (
            lambda site: grey.stop(site, f"keeper-{site.truth.pointer.keeper}"),
            "a new leader to take charge",
            [],
        ),
        (lambda site: grey.thin_link(site, SLOW, 1.0, "out"), "slices to arrive", None),
        (slow_swaps, "etcd and the keepers' disks", []),
    ],
)
def test_the_leader_says_why_a_long_gap_came(fault, why, nodes):
    with grid(5, compute_s=0.03, versions=60) as site:
        version, mend = site.truth.pointer.decision.version, fault(site)
        site.world.after(0.8, mend)
        longest_s, _ = watch(site, 1.3)
        gaps = [gap for gap in leader_of(site)._gaps.describe()["latest"] if gap["version"] > version]
        gap = max(gaps, key=lambda each: each["seconds"])
        assert (gap["why"], gap["seconds"]) == (why, pytest.approx(longest_s, abs=0.05))
        assert nodes in (None, gap["nodes"])


def test_a_cut_to_a_sidelined_node_is_found_at_once_if_only_it_could_hold_the_second_copy():
    with grid(3, slices=1, trainers=1) as site:
        leader = site.posts[f"keeper-{site.truth.pointer.keeper}"].program.leader
        assert leader._rounds._judge_speeds(leader._clock(), proven={site.posts["stager-1"].program.view.me})
        site.world.run(1)
        first, rest = frozenset(["node-0"]), frozenset(["node-1", "node-2"])
        site.network.cuts += [(first, rest), (rest, first)]
        assert watch(site, 6)[0] < 2  # a stall for each of the two
