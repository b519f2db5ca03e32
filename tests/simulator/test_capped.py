"""Large models on links that a node's connections share, where summing again takes much of a round."""

import pytest

from headrace.protocol.round.round import RoundPhase
from tests.simulator import grey
from tests.simulator.capped import Case, capped, pace
from tests.simulator.grid import rows
from tests.simulator.shared_links import Wire
from tests.simulator.test_grey import leader_of
from tests.simulator.test_strikes import await_version
from tests.simulator.world import World

THIN = Case(8, 25e6, compute_s=1.0, gbit_s=1.6)
CROWDED = Case(8, 25e6, compute_s=1.0, gbit_s=0.8)


def test_connections_share_a_wire_evenly():
    world, ended = World(0, False), []
    wire = Wire(world, 1000)
    for at, nbytes in (0, 3000), (1, 500):
        world.after(at, lambda nbytes=nbytes: wire.carry(nbytes, 1, lambda: ended.append(world.now)))
    world.run(9)
    assert ended == pytest.approx([2, 3.5])


def test_a_link_that_is_slow_from_the_start_is_sidelined_in_its_first_round_and_not_taken_for_a_cut():
    with capped(THIN) as (site, links):
        links.slow_down("node-3", 0.05)
        rounds, slow = leader_of(site)._rounds, site.posts["stager-3"].program.view.me
        site.world.run(5, lambda: bool(rounds.suspected or rounds.sidelined()))
        assert (rounds.suspected, rounds.sidelined()) == (set(), {slow})
        await_version(site)
        assert max(pace(site, THIN, 3)["gaps_ms"]) < 2500


def test_a_node_that_pauses_once_its_part_is_summed_costs_no_second_attempt():
    with capped(THIN) as (site, _):
        await_version(site)
        rounds, paused = leader_of(site)._rounds, rows(site)[0][0]
        stager = site.posts[paused.replace("node", "stager")].program.view.me

        def is_summed():
            return rounds.round.phase is RoundPhase.SUMMING and rounds.round.planned.copies.in_groups()

        site.world.run(5, is_summed)
        attempt, others = rounds.round.planned.attempt, rows(site)[1]
        site.network.holds.append(lambda end, message: type(message).__name__ == "Slice")
        grey.stop(site, paused)
        site.world.run(0.35)
        assert stager in leader_of(site)._membership.silent(leader_of(site)._clock())
        site.network.holds.clear()
        site.network.retry(0)
        version = await_version(site)
        assert (version.decision.attempt, len(version.partials)) == (attempt, 8)
        site.world.run(0.8)
        for node in rows(site)[0][1:] + others:
            assert (
                site.posts[node.replace("node", "trainer")].program.driver.version == version.decision.version
            )


def pause_while_summing(site, seconds):
    """Returns the attempt that was under way, and the stager."""
    await_version(site)
    rounds = leader_of(site)._rounds
    site.world.run(5, lambda: rounds.round.phase is RoundPhase.SUMMING)
    site.world.after(seconds, grey.stop(site, "node-3"))
    return rounds.round.planned.attempt, site.posts["stager-3"].program.view.me


def test_a_silence_that_is_no_longer_than_the_links_queues_costs_no_second_attempt():
    with capped(CROWDED) as (site, _):
        attempt, stager = pause_while_summing(site, 0.6)
        site.world.run(0.5)
        assert stager in leader_of(site)._membership.silent(leader_of(site)._clock())
        assert await_version(site).decision.attempt == attempt


def test_a_node_that_missed_a_mean_owns_nothing_for_one_round():
    with capped(CROWDED) as (site, _):
        _, stager = pause_while_summing(site, 2)
        rounds = leader_of(site)._rounds
        await_version(site)
        site.world.run(0.2)
        assert (rounds.suspected, rounds.relieved) == (set(), {stager})
        await_version(site)
        site.world.run(0.2)
        assert stager in rounds.routes.owners
