"""A busy trainer is not a dead one: only a deadline or a long wait undoes what it holds (I18, I20)."""

import pytest

from headrace.core.messages import Block, Expelled, StagerJoin, Update
from headrace.core.stored.records import Phase, TrainOn
from headrace.stager.stager import Stager
from tests.protocol.script import KEEPERS, Run, story

pytestmark = pytest.mark.long

SPARSE = {"step_s": 1.0, "lost_after_s": 1.0}  # so that waiting costs few events


def goes_on_without_a_restore(run: Run, trainer: str, within_s: float) -> None:
    version = run.version
    run.until(
        f"{trainer} contributes",
        lambda: run.version > version + 1 and trainer in run.contributors(run.version),
        within_s,
    )
    assert run.restores == []


def test_a_newcomer_waits_for_the_only_replica_and_the_status_says_so():
    with story(homes=(0,), stagers=2, **SPARSE) as run:
        run.wait(2.5)  # until no stager has the snapshot that the run began with
        run.keep_busy("trainer-0", 20)
        newcomer = run.add_trainer(stager=1)
        run.wait(10)
        assert "trainer trainer-0 on node-0" in run.waiting_for and "--patience-s 0" in run.waiting_for
        goes_on_without_a_restore(run, newcomer, 20)
        run.wait(1)
        assert run.waiting_for is None


@pytest.mark.parametrize("when", ["during", "after"])
def test_a_restarted_stager_knows_of_a_trainer_that_has_not_attached_to_it(when):
    with story(homes=(0,), **SPARSE) as run:
        run.keep_busy("trainer-0", 10, when)
        newcomer = run.add_trainer(stager=0)
        run.restart("stager-0")
        goes_on_without_a_restore(run, newcomer, 20)


def test_but_nobody_waits_for_one_that_has_died():
    with story(homes=(0,), **SPARSE) as run:
        run.keep_busy("trainer-0", 1000)
        run.restart("stager-0")
        run.add_trainer(stager=0)
        run.wait(5)
        run.kill("trainer-0")
        run.until("the run goes back", lambda: run.restores == [0], 2)


def test_a_node_without_a_stager_is_waited_for_by_the_next_leader_too():
    with story(homes=(0,), stagers=2, **SPARSE) as run:
        run.wait(2.5)
        run.keep_busy("trainer-0", 3)
        run.kill("stager-0")
        newcomer = run.add_trainer(stager=1)
        run.wait(3)
        run.restart(run.leader)
        run.wait(7)
        assert "node node-0" in run.waiting_for
        run.start("stager-0")
        goes_on_without_a_restore(run, newcomer, 10)


def test_a_node_that_is_gone_for_good_is_given_up():
    with story(homes=(0,), stagers=2, waits={"wait_for_node_s": 5.0}, **SPARSE, replays=False) as run:
        run.wait(2.5)
        run.kill("stager-0", "trainer-0")
        run.add_trainer(stager=1)
        run.wait(4.5)
        assert run.restores == []
        run.until("the run goes back", lambda: run.restores == [0], 3)


def test_after_a_crash_of_everything_the_old_nodes_are_given_up_in_the_same_time():
    with story(homes=(0,), stagers=2, waits={"wait_for_node_s": 10.0}, **SPARSE) as run:
        run.kill("stager-0", "trainer-0")
        run.restart(*KEEPERS, "stager-1")
        run.add_trainer(stager=1)
        run.wait(10)
        assert run.restores == []
        run.until("the run goes back", lambda: run.restores == [0], 4)


def test_frozen_nodes_get_all_their_time_though_every_keeper_was_restarted():
    with story(homes=(0,), stagers=2, waits={"wait_for_node_s": 10.0}, **SPARSE) as run:
        run.pause("stager-0", "trainer-0")
        run.restart(*KEEPERS, "stager-1")
        newcomer = run.add_trainer(stager=1)
        run.wait(9.5)
        run.resume("stager-0", "trainer-0")
        goes_on_without_a_restore(run, newcomer, 20)


def test_a_node_that_has_just_joined_again_is_heard_though_its_time_is_up():
    with story(homes=(0,), stagers=2, waits={"wait_for_node_s": 6.0}, **SPARSE) as run:
        run.kill("stager-0")
        newcomer = run.add_trainer(stager=1)
        run.until("it is waited for", lambda: "node node-0" in (run.waiting_for or ""))
        run.until("its time is up", lambda: not run.waiting_for, 8)
        run.start("stager-0")
        run.next(StagerJoin, sender="stager-0", to=run.leader)
        run.pause("stager-0")
        run.wait(0.8)
        run.resume("stager-0")
        goes_on_without_a_restore(run, newcomer, 20)


def test_so_is_one_whose_old_stager_has_just_woken():
    with story(homes=(0,), stagers=2, waits={"wait_for_node_s": 6.0}, **SPARSE) as run:
        run.pause("stager-0", "trainer-0")
        newcomer = run.add_trainer(stager=1)
        run.wait(4)
        run.resume("stager-0", "trainer-0")
        run.next(Expelled)
        run.kill("stager-0")
        run.wait(4)  # it is slow to start afresh
        run.start("stager-0")
        goes_on_without_a_restore(run, newcomer, 20)


def test_a_standby_that_takes_over_gives_frozen_nodes_all_their_time():
    with story(homes=(0,), stagers=1, waits={"wait_for_node_s": 10.0}, **SPARSE) as run:
        frozen = run.leader, "stager-0", "trainer-0"
        run.pause(*frozen)
        run.wait(3)
        run.stop(patience_s=None)
        run.wait(6)
        assert run.restores == [] and "node node-0" in run.waiting_for
        run.resume(*frozen)
        run.until("the run closes", lambda: run.pointer.phase is Phase.CLOSED, 20)
        assert run.restores == []


def test_a_node_is_not_given_up_while_full_disks_keep_its_new_stager_out():
    with story(homes=(0,), stagers=2, waits={"wait_for_node_s": 5.0}, **SPARSE) as run:
        for disk in run.site.platters:
            disk.full += 1
        run.restart("stager-0")
        newcomer = run.add_trainer(stager=1)
        run.wait(12)
        for disk in run.site.platters:
            disk.full -= 1
        goes_on_without_a_restore(run, newcomer, 20)


def test_a_stager_does_not_speak_for_another_machine_of_the_same_name(monkeypatch):
    start = Stager.start
    monkeypatch.setattr(Stager, "start", lambda stager, name, *rest: start(stager, "localhost", *rest))
    with story(homes=(0,), stagers=2, **SPARSE) as run:
        run.pause("stager-0", "trainer-0")
        newcomer = run.add_trainer(stager=1)
        run.wait(10)
        assert "node localhost" in run.waiting_for
        run.resume("stager-0", "trainer-0")
        goes_on_without_a_restore(run, newcomer, 20)


@pytest.mark.parametrize("leader_restarts", [False, True])
def test_nor_does_one_that_was_never_heard_together_with_it(monkeypatch, leader_restarts):
    start = Stager.start
    monkeypatch.setattr(Stager, "start", lambda stager, name, *rest: start(stager, "localhost", *rest))
    with story(homes=(0,), stagers=2, **SPARSE) as run:
        run.kill("stager-1")
        run.wait(3)
        run.restart(run.leader)
        run.train(2, within_s=10)
        run.pause("stager-0", "trainer-0")
        run.start("stager-1")
        newcomer = run.add_trainer(stager=1)
        run.wait(3)
        run.restart(*[run.leader] * leader_restarts)
        run.wait(7)
        assert run.restores == [] and "node localhost at node-0" in run.waiting_for
        run.resume("stager-0", "trainer-0")
        goes_on_without_a_restore(run, newcomer, 20)


def test_a_stop_without_a_deadline_loses_neither_training_nor_samples():
    with story(homes=(0,), **SPARSE) as run:
        run.keep_busy("trainer-0", 40)
        run.stop()
        run.wait(40)
        run.close_and_audit()
        assert run.restores == [] and run.committed == run.version
        assert run.site.truth.applied[-1][0] > 40  # the drain went on


def test_a_deadline_that_only_ends_training_still_waits_for_the_last_commit():
    with story(homes=(0,), **SPARSE) as run:
        run.keep_busy("trainer-0", 10)
        run.stop(deadline_s=1.0, keeps_training=True)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 15)
        assert run.restores == [] and run.committed == run.version


@pytest.mark.parametrize("terms", [{"keeps_training": True}, {}])
def test_a_stop_that_ends_training_on_does_not_inherit_the_deadline_of_its_drain(terms):
    with story(homes=(0,), **SPARSE) as run:
        run.stop(deadline_s=1.0, train_on=TrainOn(3000))
        run.wait(3)
        run.train(2)
        run.keep_busy("trainer-0", 10)
        run.stop(deadline_s=30.0, **terms)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 15)
        assert run.restores == [] and run.committed == run.version


@pytest.mark.parametrize(("waits", "terms"), [({"wait_for_trainer_s": 5.0}, {}), ({}, {"deadline_s": 5.0})])
def test_the_only_trainer_is_given_up_at_the_users_deadline_or_after_the_long_wait(waits, terms):
    with story(homes=(0,), waits=waits, **SPARSE) as run:
        run.keep_busy("trainer-0", 1000)
        run.stop(**terms)
        run.site.truth.undo_from = run.now + 5
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
        assert run.restores == [0]


def test_a_later_commit_does_not_pass_for_that_of_an_undone_version():
    with story(homes=(0,), waits={"wait_for_trainer_s": 2.0}, **SPARSE) as run:
        run.keep_busy("trainer-0", 15)
        run.leave("trainer-0")
        machine = run.loop("trainer-0").driver.machine
        run.site.truth.undo_from = run.now + 2
        newcomer = run.add_trainer(stager=0)
        run.until("the newcomer trains", lambda: run.restores and run.version > machine.version + 2, 12)
        run.leave(newcomer)
        run.until(
            "it hears of a later commit",
            lambda: machine.committed > machine.version > 0 and machine.departure.fate,
            20,
        )
        assert machine.departure.fate == "undone" and machine.departure.restored_to == 0


def test_nor_does_one_after_two_restores_of_which_it_heard_only_the_second():
    with story(
        homes=(0,), stagers=2, waits={"wait_for_node_s": 1.0}, checkpoint_every_s=5.0, **SPARSE, replays=False
    ) as run:
        run.keep_busy("trainer-0", 25)
        run.leave("trainer-0")
        machine = run.loop("trainer-0").driver.machine
        run.kill("stager-0")
        run.site.truth.undo_from = run.now + 1
        newcomer = run.add_trainer(stager=1)
        run.until("a later version is saved", lambda: run.committed > machine.version + 2, 15)
        run.train(1)
        run.restart(newcomer)
        run.until("it goes back again", lambda: len(run.restores) == 2, 10)
        run.start("stager-0")
        run.until(
            "it hears of a later commit",
            lambda: machine.committed > machine.version > 0 and machine.departure.fate,
            25,
        )
        assert run.restores[0] < machine.version and machine.departure.fate == "unknown"
        assert not machine.departure.is_known_saved


def test_a_frozen_trainer_does_not_keep_the_last_samples_from_the_others():
    """It owes its stager nothing, as it has only been served, and no version comes to change that."""
    with story(homes=(0, 0), put_samples=2, compute_s=0.01, lost_after_s=1.0) as run:
        sessions = run.site.posts["stager-0"].program.trainers.sessions.values()
        run.pause("rank-0")
        run.wait(20)  # until no batch is left, even of replays
        run.pause("trainer-0", "trainer-1")
        run.resume("rank-0")
        run.until("a batch is served", lambda: any(session.supply.batches for session in sessions))
        frozen = next(session for session in sessions if session.supply.batches)
        run.stop()
        run.site.posts["rank-0"].program.finishing = True
        assert not frozen.obliged
        run.resume(next(session.name for session in sessions if session is not frozen))
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)


def test_a_loop_that_is_long_between_all_its_steps_still_ends_the_drain():
    with story(homes=(0,), **SPARSE) as run:
        run.next(Block)
        run.stop()
        loop, steps = run.loop("trainer-0"), set()

        def has_closed() -> bool:
            if len(loop.outcomes) not in steps:
                steps.add(len(loop.outcomes))
                loop.busy = "after", 4.0
            return run.pointer.phase is Phase.CLOSED

        run.until("it has closed", has_closed, 60)
        assert run.restores == [] and run.site.truth.applied[-1][0] > 8
        run.close_and_audit()


def test_a_laggard_does_not_hide_what_its_neighbour_holds():
    with story(homes=(0, 0), checkpoint_every_s=3.0) as run:
        updates = run.hold(Update, to="trainer-1")  # as if its stager had no room for them
        away_at = run.loop("trainer-1").driver.version
        run.until("a later version is committed", lambda: run.committed > away_at + 2)
        run.train(10)
        swap = run.catch_decision()
        held = run.loop("trainer-0").driver.version
        run.keep_no_means()
        run.restart("stager-0")
        swap.release()
        run.seen(Update, to="trainer-1")[-1].end.go_down()
        updates.release()
        run.until("the run goes back", lambda: run.restores, 15)
        assert run.restores == [held]


def test_what_a_laggard_holds_is_saved_though_the_leader_is_as_new_as_its_stager():
    """Seed 1250105. Neither had seen its digest, so its save was thrown away."""
    with story(homes=(0, 1), **SPARSE) as run:
        run.keep_busy("trainer-1", 12)
        run.kill("stager-1")
        run.wait(4)  # until the versions after its own have left etcd for the ledger
        held = run.loop("trainer-1").driver.version
        assert run.committed < held < run.version - 2
        run.restart(run.leader, "stager-0", "trainer-0")
        run.start("stager-1")
        run.until("the run goes back", lambda: run.restores, 25)
        assert run.restores == [held]


def test_what_a_busy_laggard_holds_is_saved_by_a_stager_that_never_knew_its_digest():
    with story(homes=(0, 1), **SPARSE) as run:
        run.keep_busy("trainer-1", 8)
        held = run.loop("trainer-1").driver.version
        run.kill("stager-1")
        run.train(5)
        run.restart("stager-0", "trainer-0")
        run.start("stager-1")
        run.until("the run goes back", lambda: run.restores, 15)
        assert run.restores[0] >= held


def test_the_status_says_that_a_lone_survivor_is_catching_up():
    with story(homes=(0, 1)) as run:
        run.pause("trainer-1")
        run.train(15)
        run.loop("trainer-1").update_s = 0.5
        run.kill("trainer-0")
        run.resume("trainer-1")
        run.wait(4)
        assert "a trainer on node-1 to catch up from version" in run.waiting_for
        run.loop("trainer-1").update_s = 0.0
        goes_on_without_a_restore(run, "trainer-1", 10)
        run.wait(1)
        assert run.waiting_for is None
