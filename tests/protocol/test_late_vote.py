"""Training has gone on from a wrong step, as no other replica could check it in time (I3)."""

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from headrace.core.messages import (
    Answer,
    Gradient,
    Load,
    Outvoted,
    Reached,
    Save,
    Snapshot,
    Unavailable,
    WantSnapshot,
)
from headrace.core.records import Phase
from headrace.protocol.recovery.donor import AnswerReader, ReaderAsked
from tests.protocol.script import KEEPERS, Run, story
from tests.simulator import replicas

EVERY_S = 20.0


def until_a_commit_is_nearly_due(run: Run, by_s: float = 0.3) -> None:
    run.wait(EVERY_S - by_s - run.now)  # the first was made at once


def go_wrong_alone(run: Run) -> int:
    """Returns the version that trainer-0 gets wrong."""
    run.spoil_next_update("trainer-0")
    wrong = run.version
    run.train(2, within_s=10)
    assert run.site.truth.decided[wrong + 1].decision.base_state in run.site.truth.wrong
    return wrong


def it_is_undone_and_was_never_saved_or_copied(run: Run, wrong: int) -> None:
    run.until("it is undone", lambda: run.restores, within_s=20)
    restored_at = run.version
    assert run.restores[0] < wrong and len(run.restores) == 1
    run.close_and_audit()
    commits = {pointer.commit.file.number for pointer in run.site.truth.pointers if pointer.commit}
    loads = {each.message.version for each in run.seen(Load)}
    assert not (commits | loads) & set(range(wrong, restored_at))


def only_what_was_built_on_it_is_undone(run: Run, wrong: int) -> None:
    run.until("it is undone", lambda: run.restores, within_s=20)
    restored_at, truth = run.version, run.site.truth
    assert run.restores == [wrong] and run.pointer.state in truth.computed[wrong] - truth.wrong.keys()
    run.until("the faulty one is back", lambda: "trainer-0" in run.contributors(run.version))
    versions = run.close_and_audit().ledger.versions()
    assert [each.version for each in versions if not each.survives] == list(range(wrong + 1, restored_at))
    commits = [pointer.commit for pointer in truth.pointers if pointer.commit]
    assert not {commit.state for commit in commits} & truth.wrong.keys()
    assert not {commit.file.number for commit in commits} & set(range(wrong + 1, restored_at))
    assert not {each.message.version for each in run.seen(Load)} & set(range(wrong, restored_at))


def heal(run: Run, *nodes: str) -> None:
    network = run.site.network
    network.cuts[:] = [cut for cut in network.cuts if not any(node in side for node in nodes for side in cut)]
    network.retry(within_s=0.0)


@contextmanager
def two_miss_a_wrong_step(homes: tuple[int, ...]) -> Iterator[tuple[Run, int]]:
    """They are still cut off. That the step is built on meanwhile is excused."""
    with story(homes=homes) as run, patch.object(replicas, "_check_wrong_state"):
        run.train(5)
        for home in set(homes[1:]):
            run.cut(f"node-{home}", ["node-0", *KEEPERS])
        run.wait(6)
        run.train(2)
        yield run, go_wrong_alone(run)


@pytest.mark.parametrize(
    ("busy_s", "meanwhile"),
    [(1.0, "nothing"), (8.0, "nothing"), (8.0, "leader"), (8.0, "stager-1"), (3.0, "joiner")],
)
def test_the_other_of_two_is_slow(busy_s, meanwhile):
    with story(homes=(0, 1), checkpoint_every_s=EVERY_S) as run:
        until_a_commit_is_nearly_due(run)
        run.keep_busy("trainer-1", busy_s)
        wrong = go_wrong_alone(run)
        if meanwhile == "joiner":  # it has the same weights, but no vote on the versions before its own
            run.add_trainer(0)
            run.until("it is undone", lambda: run.restores, within_s=20)
            assert run.restores[0] < wrong
            return
        run.restart(*{"nothing": [], "leader": [run.leader]}.get(meanwhile, [meanwhile]))
        it_is_undone_and_was_never_saved_or_copied(run, wrong)


def test_the_run_is_stopped_before_the_other_answers():
    with story(homes=(0, 1)) as run:
        run.keep_busy("trainer-1", 3.0)
        wrong = go_wrong_alone(run)
        run.stop(drain=False)
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
        assert run.restores and run.committed < wrong


def test_the_other_two_are_cut_off_until_their_stagers_are_lost():
    """The simulator's own check is stricter: it lets nothing be built on such a step. One is excused."""
    with story(checkpoint_every_s=EVERY_S) as run, patch.object(replicas, "_check_wrong_state") as excused:
        until_a_commit_is_nearly_due(run, by_s=8.0)
        for node in "node-1", "node-2":
            run.cut(node, ["node-0", *KEEPERS])
        run.wait(6)
        run.train(2)
        wrong = go_wrong_alone(run)
        run.wait(4)
        run.site.network.cuts.clear()
        run.site.network.retry(within_s=0.0)
        only_what_was_built_on_it_is_undone(run, wrong)
        assert [call.args[1] for call in excused.call_args_list] == [wrong]


@pytest.mark.parametrize("meanwhile", ["nothing", "stager-1", "trainer-1", "leader", "stop"])
def test_a_late_majority_keeps_its_training(meanwhile):
    """(I20) Whoever restarts while its state is being saved."""
    with two_miss_a_wrong_step((0, 1, 2)) as (run, wrong):
        heal(run, "node-1", "node-2")
        run.next(Save, lambda save: save.untrained)
        if meanwhile == "stop":
            run.stop(drain=False)
            run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
            assert run.restores == [wrong] == [run.committed]
            return
        if meanwhile == "trainer-1":  # the other's vote must have been counted, as a dead one has none
            run.until("it is on its way", lambda: run.pointer.commit.overrules)
        run.restart(*{"nothing": [], "leader": [run.leader]}.get(meanwhile, [meanwhile]))
        only_what_was_built_on_it_is_undone(run, wrong)


def test_a_joiner_is_not_given_the_state_that_is_being_saved_against_the_record():
    """(C1) Until the restore, another digest is that version's."""
    with two_miss_a_wrong_step((0, 1, 1)) as (run, wrong):
        heal(run, "node-1")
        run.next(Snapshot, lambda snapshot: snapshot.version == wrong, sender="stager-1")
        stager = run.site.posts["stager-1"].program
        asked, sessions = ReaderAsked("a joiner", WantSnapshot(wrong)), stager.trainers.sessions.values()
        answers = stager._donor.machine.step(asked, stager.view.facts, sessions, stager.view.clock())
        assert answers == [AnswerReader("a joiner", Unavailable())]


def test_the_next_leader_finishes_an_overruling_though_the_majority_is_dead():
    with two_miss_a_wrong_step((0, 1, 1)) as (run, wrong):
        heal(run, "node-1")
        run.until("it is committed", lambda: run.committed == wrong)
        run.kill("trainer-1", "trainer-2")
        run.restart(run.leader)
        only_what_was_built_on_it_is_undone(run, wrong)


@pytest.mark.parametrize("third", ["cut off", "paused"])
def test_a_late_tie_waits_for_the_third_replica_and_says_so(third):
    """(I20)"""
    with two_miss_a_wrong_step((0, 1, 2)) as (run, wrong):
        if third == "paused":
            run.pause("trainer-2")
            heal(run, "node-2")
        heal(run, "node-1")
        run.next(Outvoted)
        run.wait(8)
        assert run.restores == [] and "node-2" in run.waiting_for
        run.resume("trainer-2") if third == "paused" else heal(run, "node-2")
        only_what_was_built_on_it_is_undone(run, wrong)


def test_a_late_tie_that_the_third_replica_ends_in_favour_of_the_record_undoes_nothing():
    with story() as run:
        for node in "node-1", "node-2":
            run.cut(node, ["node-0", *KEEPERS])
        run.wait(6)
        run.train(2)
        heal(run, "node-1")
        run.spoil_next_update("trainer-1")
        run.next(Outvoted)
        run.wait(2)
        heal(run, "node-2")
        run.until("it is back", lambda: "trainer-1" in run.contributors(run.version))
        assert run.restores == []
        run.close_and_audit()


def test_a_late_vote_that_the_record_has_won_is_no_tie_once_a_backer_has_gone():
    with story(lost_after_s=1.0) as run:
        for node in "node-1", "node-2":
            run.cut(node, ["node-0", *KEEPERS])
        run.wait(6)
        run.train(2)
        heal(run, "node-2")
        run.until("it is back", lambda: "trainer-2" in run.contributors(run.version))
        heal(run, "node-1")
        run.spoil_next_update("trainer-1")
        run.withhold_batches("trainer-1")  # so that its stager goes on telling of its dissent
        run.next(Outvoted)
        run.wait(0.5)
        run.kill("trainer-2")
        run.wait(5)
        assert run.restores == []
        run.kill("trainer-1")  # the drain would wait for it to ask for a batch
        run.close_and_audit()


@pytest.mark.parametrize("dies", ["trainer-0", "trainer-2"])
@pytest.mark.parametrize("leader", ["stays", "changes before the dissent", "changes after it"])
def test_a_late_vote_for_the_record_outlives_its_replica_and_the_leader(dies, leader):
    """(I20) Two against one are no tie, whichever of the two is dead by then."""
    with story(lost_after_s=1.0) as run:
        for node in "node-1", "node-2":
            run.cut(node, ["node-0", *KEEPERS])
        run.wait(6)
        run.train(2)
        heal(run, "node-2")
        run.until("it is back", lambda: "trainer-2" in run.contributors(run.version))
        if leader != "changes after it":
            run.kill(dies)
            run.wait(1)
        if leader == "changes before the dissent":
            run.restart(run.leader)
            run.train(1, within_s=15)
        heal(run, "node-1")
        run.spoil_next_update("trainer-1")
        run.withhold_batches("trainer-1")  # so that its stager goes on telling of its dissent
        run.next(Outvoted)
        if leader == "changes after it":
            run.wait(0.5)
            run.kill(dies)
            run.restart(run.leader)
        run.wait(6)
        run.train(2)
        assert run.restores == []


def test_a_dissenter_that_is_reported_twice_has_one_vote():
    """Between two of its messages, its stager has both the state that it holds and the one given up."""
    with story() as run:
        for node in "node-1", "node-2":
            run.cut(node, ["node-0", *KEEPERS])
        run.wait(6)
        run.train(2)
        heal(run, "node-1")
        run.spoil_next_update("trainer-1")
        going_blank = run.hold(Reached, lambda reached: reached.version < 0, sender="trainer-1")
        run.next(Outvoted)
        run.wait(1)
        going_blank.release()
        heal(run, "node-2")
        run.until("it is back", lambda: "trainer-1" in run.contributors(run.version))
        assert run.restores == []
        run.close_and_audit()


@pytest.mark.parametrize("hears", ["at once", "after a later commit and leader"])
def test_one_that_leaves_with_an_overruled_step_is_not_told_that_it_is_saved(hears):
    """The commit has the number of its version, and other weights."""
    with story(homes=(0, 1, 1)) as run, patch.object(replicas, "_check_wrong_state"):
        run.cut("node-1", ["node-0", *KEEPERS])
        run.wait(6)
        run.train(2)
        run.next(Gradient, sender="trainer-0")
        run.leave("trainer-0")
        saving = run.hold(Save, to="trainer-0")
        run.spoil_next_update("trainer-0")
        machine, wrong = run.loop("trainer-0").driver.machine, run.version
        run.until("its step is on record", lambda: run.pointer.state in run.site.truth.wrong)
        heal(run, "node-1")
        if hears != "at once":
            run.next(Save, lambda save: save.untrained, within_s=10)
            run.cut("node-0", ["node-1", *KEEPERS])
            run.until("it is overruled", lambda: run.restores, 20)
            run.train(2, 10)
            run.leave("trainer-2")
            run.until("a later one is committed", lambda: run.committed > wrong, 20)
            run.restart(run.leader)
            heal(run, "node-0")
        run.until("it is overruled", lambda: run.restores, 20)
        saving.release()
        run.until("it hears of a commit", lambda: machine.committed >= wrong, 20)
        assert run.restores == [wrong] == [machine.leaves_at]
        assert not machine.has_left_nothing_unsaved


def test_a_commit_that_waits_says_so_and_is_made_once_the_other_agrees():
    with story(homes=(0, 1), checkpoint_every_s=EVERY_S) as run:
        until_a_commit_is_nearly_due(run)
        run.keep_busy("trainer-1", 8.0)
        run.wait(7)
        waiting = run.seen(Answer)[-1].message.status["unchecked_checkpoint"]
        assert run.committed < waiting < run.version
        run.until("it is committed", lambda: run.committed >= waiting, within_s=3)
        assert run.restores == []


@pytest.mark.parametrize(("update_log_mb", "late_s"), [(0.0, EVERY_S / 2), (1e-6, 0.0)])
def test_a_frozen_trainer_delays_a_commit_by_half_an_interval_if_it_could_catch_up(update_log_mb, late_s):
    with story(homes=(0, 1), checkpoint_every_s=EVERY_S, update_log_mb=update_log_mb) as run:
        until_a_commit_is_nearly_due(run, by_s=6.0)
        run.pause("trainer-1")
        committed = run.committed
        run.until("the next is made", lambda: run.committed > committed, within_s=7 + late_s)


def test_a_slow_replica_that_two_have_outvoted_undoes_nothing():
    with story() as run:
        run.keep_busy("trainer-2", 1.0)
        run.train(3)
        run.kill("trainer-1")
        run.spoil_next_update("trainer-2")
        run.until("it is back", lambda: "trainer-2" in run.contributors(run.version))
        assert run.restores == []


@pytest.mark.parametrize("on_record", ["with the next version", "in a segment", "by itself"])
def test_nor_does_it_after_a_change_of_leader(on_record):
    """(I20) Seed 2250615. One of the two is dead by then, so only the record says that there were two."""
    with story() as run:
        if on_record == "by itself":  # as for a joiner, while no version follows
            for trainer in "trainer-0", "trainer-1":
                run.withhold_batches(trainer)
            run.wait(1)
            swap = run.catch_decision()
            run.pause("trainer-2")
            swap.release()
            joiner = run.add_trainer(0)
            run.until("its digest is on record", lambda: run.pointer.state)
            run.kill(joiner)
        else:
            run.pause("trainer-2")
            run.train(3)
            run.wait(3 * (on_record == "in a segment"))
        run.restart(run.leader, "stager-1")
        run.kill("trainer-1")
        run.wait(3)
        run.resume("trainer-2")
        run.spoil_next_update("trainer-2")
        run.train(1, within_s=15)
        run.until("it is back", lambda: "trainer-2" in run.contributors(run.version), 15)
        assert run.restores == []


def test_short_rounds_do_not_outrun_the_restore():
    """A restore is called off if another version is decided while its checkpoint is being read."""
    with story(homes=(0, 1), compute_s=0.002, step_s=0.02, lost_after_s=0.5) as run:
        run.keep_busy("trainer-1", 1.0)
        go_wrong_alone(run)
        run.next(Outvoted)
        version = run.version
        run.until("it is undone", lambda: run.restores)
        assert run.version <= version + 3
