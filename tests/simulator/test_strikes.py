"""Rounds learn of a pause while the others are still computing, and end however often nodes pause."""

from itertools import cycle

import pytest

from tests.simulator import grey
from tests.simulator.grid import grid, watch
from tests.simulator.test_cuts import mend_and_check
from tests.simulator.test_grey import leader_of


def await_version(site, within_s=5):
    versions = len(site.truth.decided)
    site.world.run(within_s, lambda: len(site.truth.decided) > versions)
    assert len(site.truth.decided) > versions
    return site.truth.decided[max(site.truth.decided)]


@pytest.mark.parametrize("paused_at_s", [0.05, 0.25])
def test_a_paused_trainer_is_out_of_the_plan_before_any_other_has_finished(paused_at_s):
    with grid(12, compute_s=0.5, versions=5, layers=10) as site:
        await_version(site)
        site.world.run(paused_at_s)
        rounds, process = leader_of(site)._rounds, site.posts["trainer-3"].process
        assert len(rounds.round.planned.partials) == 12
        process.pause()
        site.world.run(0.45 - paused_at_s)
        planned = rounds.round.planned
        assert site.posts["stager-3"].program.view.me not in planned.partials.values()
        version = await_version(site)
        assert (version.decision.attempt, len(version.partials)) == (planned.attempt, 11)
        process.resume()
        mend_and_check(site, 0)


def test_nobody_is_struck_when_all_trainers_pause_together():
    with grid(6, compute_s=0.2, versions=5, layers=10) as site:
        await_version(site)
        site.world.run(0.08)
        for post in site.of("trainer"):
            post.process.pause()
            site.world.after(1.0, post.process.resume)
        assert len(await_version(site).partials) == 6


def test_pulses_find_a_pause_long_before_the_patience_with_a_large_model_ends(monkeypatch):
    with grid(8, compute_s=0.05, versions=20) as site:
        monkeypatch.setattr("headrace.protocol.run.membership.BUSY_BYTES_PER_S", site.truth.spec.nbytes)
        nodes = cycle([3, 6, 1, 4, 7, 2, 5, 0])
        end = grey.on_and_off(site, lambda: grey.stop(site, f"node-{next(nodes)}"), 0.5, 0.1)
        site.world.run(2)
        assert leader_of(site)._membership.patience_s > 1
        assert watch(site, 3)[0] < 0.2
        end()
        site.world.run(10)
        assert not site.posts["stager-0"].program.view.assignment.pulse_s
        mend_and_check(site, 0)


def test_a_round_ends_though_nodes_pause_more_often_than_a_sum_can_be_made():
    with grid(8, compute_s=0.05) as site:
        for node in range(8):
            grey.thin_link(site, f"node-{node}", 1.5)
        await_version(site, 10)
        nodes = cycle([3, 6, 1, 4, 7, 2, 5, 0])
        grey.on_and_off(site, lambda: grey.stop(site, f"node-{next(nodes)}"), 0.3, 0.1)
        for _ in range(3):
            await_version(site, 10)
