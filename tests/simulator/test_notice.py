"""A large grid goes on without a dead or paused stager long before its leader's patience has ended."""

from contextlib import contextmanager

import pytest

from headrace.protocol.run import membership
from tests.simulator import grey
from tests.simulator.grid import grid, rows
from tests.simulator.test_cuts import mend_and_check
from tests.simulator.test_grey import leader_of
from tests.simulator.test_strikes import await_version

COMPUTE_S, PATIENCE_S = 0.5, 1.5


@contextmanager
def patient_grid(monkeypatch):
    """As among hundreds of busy stagers. A version has just been decided."""
    monkeypatch.setattr(membership, "MIN_PATIENCE_S", PATIENCE_S)
    with grid(12, compute_s=COMPUTE_S, versions=5, layers=4, stands_for=32) as site:
        await_version(site)
        yield site


def stager_on(site, machine):
    return site.posts[machine.replace("node", "stager")]


def plain_member(site):
    """The machine of one that is no relay."""
    relays = leader_of(site)._broadcaster.links
    return next(each for each in rows(site)[1] if stager_on(site, each).program.view.me not in relays)


@pytest.mark.parametrize("is_whole_row", [False, True])
def test_stagers_that_hang_up_cost_the_round_no_wait(is_whole_row, monkeypatch):
    with patient_grid(monkeypatch) as site:
        site.world.run(0.3)
        killed = [stager_on(site, each) for each in (rows(site)[1] if is_whole_row else [plain_member(site)])]
        ids = {post.program.view.me for post in killed}
        for post in killed:
            post.holds += 1
            post.process.exit()
        site.world.run(0.05)
        assert leader_of(site)._rounds.suspected == ids
        assert len(await_version(site, COMPUTE_S).partials) == 12 - len(killed)


@pytest.mark.parametrize("paused_at_s", [0.0, 0.3], ids=["before its trainer begins", "as it computes"])
def test_a_paused_owner_loses_its_slices_as_the_round_closes_until_it_answers(paused_at_s, monkeypatch):
    with patient_grid(monkeypatch) as site:
        site.world.run(paused_at_s)
        rounds, machine = leader_of(site)._rounds, plain_member(site)
        paused, resume = stager_on(site, machine).program.view.me, grey.stop(site, machine)
        assert len(await_version(site, 1.5 * COMPUTE_S - paused_at_s).partials) == 11
        site.world.run(0.1)
        assert (rounds.suspected, rounds.relieved) == (set(), {paused})
        resume()
        for _ in range(3):
            version = await_version(site)
        assert len(version.partials) == 12 and paused in rounds.routes.owners
        mend_and_check(site, 0)


def test_an_owner_whose_trainer_alone_has_paused_keeps_its_slices(monkeypatch):
    with patient_grid(monkeypatch) as site:
        site.world.run(0.4)
        site.posts[plain_member(site).replace("node", "trainer")].process.pause()
        assert len(await_version(site).partials) == 11
        assert not leader_of(site)._rounds.relieved
