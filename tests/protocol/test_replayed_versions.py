"""Every trainer dies, and new ones make the versions since the last commit again (I20)."""

from unittest.mock import patch

import pytest

from headrace.core.messages import Load, Update
from headrace.protocol.recovery import kept_updates
from headrace.protocol.recovery.replays import MOST_REPLAYS
from tests.protocol.script import Run, story
from tests.simulator.training import TrainingLoop


def lose_trainers(run: Run) -> int:
    """Returns the version. By then no stager has the snapshot that they began with."""
    run.wait(2.5)
    run.restart(*(post.name for post in run.site.of("trainer")))
    return run.version


def start_anew(run: Run) -> TrainingLoop:
    """Until the new process is up, `run.loop` gives the dead one's."""
    dead = run.loop("trainer-0")
    run.start("trainer-0")
    run.until("it has started", lambda: run.loop("trainer-0") is not dead)
    return run.loop("trainer-0")


def goes_on_with_nothing_undone(run: Run) -> None:
    run.train(5, within_s=20)
    assert run.restores == []
    assert "rolled_back" not in run.close_and_audit().ledger.totals()["dropped"]


def log_of(run: Run, stager: str):
    return run.site.posts[stager].program._log


@pytest.mark.parametrize("homes", [(0,), (0, 0), (0, 1), (0, 1, 2, 3)])
@pytest.mark.parametrize("checkpoint_every_s", [600.0, 1.5])
def test_nothing_is_undone(homes, checkpoint_every_s):
    with story(homes=homes, checkpoint_every_s=checkpoint_every_s) as run:
        lose_trainers(run)
        goes_on_with_nothing_undone(run)


@pytest.mark.parametrize(("homes", "gone"), [((0,), ()), ((0, 1, 2, 3, 4, 5), ("stager-2",))])
@pytest.mark.parametrize("stretch", [1, 8])
def test_updates_that_have_left_the_logs_are_kept_twice(homes, gone, stretch):
    with (
        patch("headrace.core.settings.memory_budget.MOST_UPDATES", 4),
        patch.object(kept_updates, "MOST_IN_A_STRETCH", stretch),
        story(homes=homes) as run,
    ):
        run.train(40, within_s=10)
        kept = [each for post in run.site.of("stager") for each in log_of(run, post.name).kept.entries]
        assert {kept.count(version) for version in range(10, 25)} == {min(2, len(homes))}
        lose_trainers(run)
        run.restart(*gone)
        goes_on_with_nothing_undone(run)


@pytest.mark.parametrize("homes", [(0,), (0, 1)])  # two take turns in their logs, which go out of order
def test_what_is_kept_has_a_bound_and_only_the_versions_beyond_it_are_undone(homes):
    with (
        patch("headrace.core.settings.memory_budget.MOST_UPDATES", 4),
        patch("headrace.core.settings.memory_budget.MOST_KEPT_UPDATES", 10),
        story(homes=homes) as run,
    ):
        lose_trainers(run)
        assert sorted(log_of(run, "stager-0").kept.entries) == list(range(1, 11))
        run.train(5, within_s=20)
        assert run.restores == [10]
        lose_trainers(run)
        ledger = run.close_and_audit().ledger
        assert min(each.version for each in ledger.versions() if not each.survives) == 11
        assert ledger.totals()["dropped"]["rolled_back"]


def test_it_begins_from_a_restore_too():
    with story() as run:
        run.lose_every_replica()
        run.train(5, within_s=10)
        lose_trainers(run)
        run.train(5, within_s=10)
        assert run.restores == [0]
        run.close_and_audit()


@pytest.mark.parametrize("blow", ["leader", "stager-0", "trainer-0"])
def test_a_blow_in_the_middle_of_it_undoes_nothing(blow):
    with story(homes=(0, 1)) as run:
        run.wait(2.5)
        run.kill("trainer-0", "trainer-1")
        start_anew(run).update_s = 0.2
        run.next(Update, lambda update: update.decision.version == 3, to="trainer-0")
        run.wait(1)
        version = run.version
        assert run.loop("trainer-0").driver.version < version
        run.restart(run.leader if blow == "leader" else blow)
        run.until("the replay is over", lambda: run.version > version, within_s=20)
        run.loop("trainer-0").update_s = 0.0
        goes_on_with_nothing_undone(run)


def test_a_short_cut_from_the_stagers_that_have_the_updates_undoes_nothing():
    with (
        patch("headrace.core.settings.memory_budget.MOST_UPDATES", 4),
        patch("headrace.core.settings.memory_budget.JOINING_UPDATES", 4),
        story(homes=(0, 1, 2, 3)) as run,
    ):
        run.train(40)
        run.kill(*(post.name for post in run.site.of("trainer")))
        machines = [run.site.posts[f"stager-{n}"].process.machine for n in range(4)]
        run.cut(machines[0], machines[1:])
        start_anew(run)
        run.wait(12)
        for cut in [*run.site.network.cuts]:
            run.site.network.mend(cut)
        run.start("trainer-1", "trainer-2", "trainer-3")
        goes_on_with_nothing_undone(run)


@pytest.mark.parametrize(("load_s", "update_s"), [(4.0, 0.3), (12.0, 0.3), (0.0, 6.0)])
def test_a_slow_one_is_waited_for_though_its_updates_come_a_few_at_a_time(load_s, update_s):
    with (
        patch("headrace.core.settings.memory_budget.MOST_UPDATES", 4),
        patch("headrace.core.settings.memory_budget.JOINING_UPDATES", 4),
        story(homes=(0,)) as run,
    ):
        run.train(20)
        run.wait(2.5)
        run.kill("trainer-0")
        loop, version = start_anew(run), run.version
        loop.update_s, loop.load_s = update_s, load_s
        run.wait(load_s + 11)
        assert 0 < loop.driver.version < version and run.committed == 0
        loop.update_s = 0.0
        goes_on_with_nothing_undone(run)


@pytest.mark.parametrize("homes", [(0,), (0, 1)])
def test_one_that_gets_other_bits_gives_way_to_a_restore(homes):
    with story(homes=homes) as run:
        run.wait(2.5)
        run.kill(*(post.name for post in run.site.of("trainer")))
        start_anew(run).update_s = 0.01
        run.until("it has made version 4", lambda: run.loop("trainer-0").driver.version == 4)
        run.loop("trainer-0").replica.bias = 1.0
        run.until("the run is restored", lambda: run.restores, within_s=20)
        run.loop("trainer-0").replica.bias = 0.0
        run.train(5)
        assert run.restores == [4 if len(homes) == 1 else 0]  # two nodes' word is beyond dispute
        run.close_and_audit()


def test_trainers_that_die_of_it_again_and_again_are_given_a_restore():
    on_version = TrainingLoop._on_version

    def die(loop, version, how):
        on_version(loop, version, how)
        if version == 5:
            loop._process.exit()

    with story(homes=(0,)) as run, patch.object(TrainingLoop, "_on_version", die):
        loads = len(run.seen(Load))
        lose_trainers(run)
        run.train(5, within_s=60)
        assert run.restores == [0] and len(run.seen(Load)) - loads > MOST_REPLAYS
        run.close_and_audit()
