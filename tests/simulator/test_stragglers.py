"""A pause costs the others a small part of its length, and a trainer that is always slow contributes."""

import pytest

from headrace.core.messages import Begin
from tests.protocol.script import story
from tests.simulator.grid import grid, watch
from tests.simulator.site import Site
from tests.simulator.test_cuts import mend_and_check

PAUSE_S = 2.0


def pause(site: Site, name: str) -> None:
    process = site.posts[name].process
    process.pause()
    site.world.after(PAUSE_S, process.resume)


@pytest.mark.parametrize("role", ["trainer", "stager"])
def test_the_pause_of_one_of_two_does_not_hold_up_each_round_of_the_other(role: str):
    with grid(2, compute_s=0.02) as site:
        _, usual = watch(site, PAUSE_S)
        pause(site, f"{role}-1")
        assert watch(site, PAUSE_S)[1] > 0.7 * usual
        mend_and_check(site, 0)


@pytest.mark.parametrize("hiccups", [1, 2])
def test_a_paused_leader_is_replaced_as_soon_after_a_hiccup_of_the_network(hiccups: int):
    with grid(4, compute_s=0.05) as site:
        leader = site.truth.pointer.keeper
        one, other = (frozenset([f"keeper-{(leader + n) % 3}"]) for n in (1, 2))
        for _ in range(hiccups):
            site.network.cuts += [(one, other), (other, one)]
            site.world.run(0.4)
            site.network.cuts.clear()
            site.network.retry(within_s=0.0)
            site.world.run(2)
        pause(site, f"keeper-{leader}")
        assert watch(site, 2 * PAUSE_S)[0] < 0.75


def contributions(site: Site, trainer: str, since: float) -> int:
    return sum(name == trainer and at > since for at, name, _ in site.truth.applied)


@pytest.mark.parametrize("slowness", [(12,), (12, 30)])
def test_trainers_that_are_many_times_slower_contribute_and_cost_the_rest_little(slowness: tuple[int, ...]):
    with grid(5, compute_s=0.05, batch=2) as site:
        _, usual = watch(site, 2)
        for n, times in enumerate(slowness):
            site.posts[f"trainer-{n}"].program.slowness = times
        since = site.world.now + 1
        _, versions = watch(site, 24)
        assert all(contributions(site, f"trainer-{n}", since) for n in range(len(slowness)))
        assert versions > 0.6 * 12 * usual


@pytest.mark.parametrize("slowness", [4, 10])
def test_nor_does_the_slower_of_only_two_set_the_pace(slowness: int):
    with grid(2, compute_s=0.1, batch=2) as site:
        _, usual = watch(site, 2)
        site.posts["trainer-1"].program.slowness = slowness
        site.world.run(3)
        since = site.world.now
        assert watch(site, 10)[1] > 0.7 * 5 * usual
        assert contributions(site, "trainer-1", since)


def outpace(site: Site, update_s: float = 0.3) -> None:
    """The optimizer's step is most of a round, and takes trainer-1 twice as long."""
    for n, post in enumerate(site.of("trainer")):
        post.program.update_s = update_s * (1 + (n == 1))
    pause(site, "trainer-1")


@pytest.mark.parametrize("trainers", [2, 4])
def test_one_that_applies_updates_more_slowly_than_they_come_contributes(trainers: int):
    with grid(trainers, compute_s=0.05) as site:
        outpace(site)
        since = site.world.now + PAUSE_S
        site.world.run(PAUSE_S + 40)
        assert contributions(site, "trainer-1", since) >= 2
        gradients = sum(contributions(site, post.name, since) for post in site.of("trainer"))
        assert gradients > 0.7 * (trainers - 1) * 40 / 0.35  # of what the others would do without it
        site.posts["trainer-1"].program.update_s = 0.0
        mend_and_check(site, 0)


def test_so_it_does_where_versions_are_seconds_apart():
    with grid(2, compute_s=0.4) as site:
        outpace(site, update_s=2.4)
        since = site.world.now + PAUSE_S + 16
        site.world.run(PAUSE_S + 16)
        for _ in range(32):
            if contributions(site, "trainer-1", since) < 2:
                site.world.run(10)
        assert contributions(site, "trainer-1", since) >= 2


@pytest.mark.parametrize("others", [(0,), (0, 2)])
def test_nothing_is_undone_if_all_other_trainers_die_while_one_is_outpaced(others: tuple[int, ...]):
    """Of three it waits to skip ahead. Of two it may skip nothing, and the run waits for it."""
    with grid(len(others) + 1, compute_s=0.05) as site:
        outpace(site)
        (session,) = site.posts["stager-1"].program.trainers.sessions.values()
        replica, posts = session.replica, [site.posts[f"trainer-{n}"] for n in others]
        if len(others) > 1:
            site.world.run(30, lambda: replica.skips_ahead and len(replica.owed) <= 1)
            assert replica.skips_ahead
        else:
            site.world.run(30, lambda: session.speed.backlog.in_step_for > 0)
            assert session.speed.backlog.in_step_for and not replica.skips_ahead
        for post in posts:
            post.process.pause()  # so that it gives no snapshot
        site.world.run(30, lambda: not replica.owed)
        for post in posts:
            post.holds = 1  # it is not started again
            post.process.exit()
        since = site.world.now
        site.world.run(20)
        assert contributions(site, "trainer-1", since)
        assert all(version.decision.restores is None for version in site.truth.decided.values())


def test_no_round_waits_for_a_trainer_that_is_back_from_a_pause_and_sits_that_round_out():
    """Its second miss earns it a last chance, which once held the round for 2.5 times a gradient's time."""
    with grid(4, compute_s=1.0, versions=4) as site:
        trainer = site.posts["trainer-0"]
        trainer.program.slowness = 1.7
        while not any(not each.applied for each in trainer.program.outcomes[3:]):
            site.world.run(0.01)
        trainer.program.slowness = 1.0
        while not trainer.program.driver._draft:
            site.world.run(0.01)
        site.world.run(0.2)
        trainer.process.pause()
        site.world.after(3.3, trainer.process.resume)
        assert watch(site, 8)[0] < 2.0


def test_a_new_leader_does_not_make_a_version_of_the_first_few_that_answer():
    """Without its wait, a third of these gradients counted."""
    counted = 0
    for seed in range(4):
        with grid(8, seed, compute_s=0.5, versions=6, batch=4, layers=4) as site:
            site.network.latency_s = 0.004
            site.world.run(2 + seed / 8)
            pause(site, f"keeper-{site.truth.pointer.keeper}")
            following = max(site.truth.decided) + 1
            site.world.run(1.5)
            counted += site.truth.decided[following].decision.samples / 4
    assert counted > 0.7 * 4 * 8


@pytest.mark.parametrize(("homes", "log_mb"), [((0, 1, 2), 1e-6), ((0, 1), 1.0)])
def test_a_second_pause_in_a_row_holds_up_the_others_no_longer(homes, log_mb):
    """Of two nodes, only for as long as the log has room."""
    with story(homes=homes, compute_s=0.05, update_log_mb=log_mb, lost_after_s=30.0) as run:
        run.train(10)
        for _ in range(2):
            run.next(Begin, lambda begin: begin.base >= 0, sender="trainer-1")
            run.pause("trainer-1")
            run.train(80, within_s=8)
            run.resume("trainer-1")
