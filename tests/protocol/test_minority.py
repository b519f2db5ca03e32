"""One replica of three takes a wrong step while the sound ones are slow to answer (I3)."""

import pytest

from headrace.core.messages import GroupReport, Save
from headrace.core.records import Phase
from tests.protocol.script import Run, story

SOUND = "trainer-1", "trainer-2"


def nothing_wrong_was_kept(run: Run) -> None:
    truth = run.site.truth
    assert truth.wrong and not truth.wrong.keys() & {v.decision.base_state for v in truth.decided.values()}
    assert not truth.wrong.keys() & {pointer.state for pointer in truth.pointers}


@pytest.mark.parametrize("meanwhile", ["nothing", "stagers_restart", "leader_restarts"])
def test_the_vote_waits_for_replicas_that_are_busy(meanwhile):
    with story(lost_after_s=1.0, checkpoint_every_s=1.0) as run:
        for trainer in SOUND:
            run.loop(trainer).busy = "after", 8.0
        run.until("both are busy", lambda: all(run.loop(trainer).is_busy for trainer in SOUND))
        run.spoil_next_update("trainer-0")
        run.restart(
            *{"stagers_restart": ["stager-1", "stager-2"], "leader_restarts": [run.leader]}.get(meanwhile, [])
        )
        run.wait(6)
        assert "to confirm version" in run.waiting_for
        run.train(5, within_s=10)
        assert run.restores == []
        nothing_wrong_was_kept(run)


def test_and_for_those_whose_nodes_are_paused():
    with story() as run:
        swap = run.catch_decision()
        run.pause(*SOUND)
        swap.release()
        run.spoil_next_update("trainer-0")
        run.pause("stager-1", "stager-2")
        run.wait(2)
        run.resume(*SOUND, "stager-1", "stager-2")
        run.train(5)
        nothing_wrong_was_kept(run)


def test_a_deadline_does_not_make_it_the_last_checkpoint():
    with story(lost_after_s=1.0) as run:
        swap = run.catch_decision()  # or they might be paused before they have voted on the version before
        run.pause(*SOUND)
        swap.release()
        run.spoil_next_update("trainer-0")
        run.stop(deadline_s=1.0)
        run.site.truth.undo_from = run.now + 1
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
        nothing_wrong_was_kept(run)


@pytest.mark.parametrize("homes", [(0, 1, 2), (0, 0, 0), (0, 0, 1, 1, 2)])
@pytest.mark.parametrize("meanwhile", ["nothing", "its_step_is_wrong", "leader_restarts"])
def test_a_deadline_undoes_only_the_step_that_is_unconfirmed(homes, meanwhile):
    """(I20) The trainer that answers has left the last confirmed version behind, but its stager has not."""
    with story(homes=homes, lost_after_s=1.0) as run:
        busy = [f"trainer-{n}" for n in range(1, len(homes))]
        run.until("all take part", lambda: len(run.contributors(run.version)) == len(homes))
        run.wait(0.05)
        for trainer in busy:
            run.loop(trainer).busy = "after", 600.0
        run.until("they are busy", lambda: all(run.loop(trainer).is_busy for trainer in busy))
        confirmed = run.loop("trainer-1").driver.version
        if meanwhile == "its_step_is_wrong":
            run.until("it has their version", lambda: run.loop("trainer-0").driver.version == confirmed)
            run.spoil_next_update("trainer-0")
        run.wait(3)  # longer than a stager keeps any other snapshot
        if meanwhile == "leader_restarts":
            run.restart(run.leader)
            run.wait(3)
        assert run.version == confirmed + 1 and run.committed == 0
        run.stop(deadline_s=1.0)
        run.site.truth.undo_from = run.now + 1
        run.until("it has closed", lambda: run.pointer.phase is Phase.CLOSED, 10)
        assert run.restores == [confirmed] and run.committed == confirmed
        if meanwhile == "its_step_is_wrong":
            nothing_wrong_was_kept(run)


def test_no_base_is_saved_while_half_of_the_replicas_take_part():
    with story(homes=(0, 1, 2, 3), lost_after_s=1.0) as run:
        run.keep_busy("trainer-0", 600)
        run.keep_busy("trainer-1", 600)
        saves = len(run.seen(Save))
        run.train(20, within_s=10)
        assert len(run.seen(Save)) == saves


def test_a_majority_that_is_frozen_for_good_costs_one_wait():
    with story(lost_after_s=1.0, waits={"wait_for_trainer_s": 4.0}) as run:
        run.pause(*SOUND)
        run.train(20, within_s=10)


@pytest.mark.parametrize(("homes", "paused"), [((0, 1), 1), ((0, 1, 2, 3), 2)])
def test_half_go_on_without_the_rest(homes, paused):
    with story(homes=homes) as run:
        run.pause(*(f"trainer-{n}" for n in range(paused)))
        run.train(5, within_s=2)


def test_one_of_two_is_back_at_full_pace_while_the_other_validates():
    with story(homes=(0, 1), compute_s=0.02, lost_after_s=1.0) as run:
        run.keep_busy("trainer-0", 10)
        run.wait(1.5)
        run.train(25, within_s=1)  # it would be 9 if each vote gave the other a moment


def test_replicas_that_are_too_far_behind_to_vote_are_not_waited_for():
    with story(homes=(0, 1, 2, 2), compute_s=0.01, lost_after_s=1.0, update_log_mb=1e-6) as run:
        run.pause("trainer-0", "trainer-1")
        run.train(60, within_s=10)
        run.kill("trainer-2")
        run.train(5, within_s=2)
        run.resume("trainer-0", "trainer-1")
        run.until("one is back", lambda: "trainer-0" in run.contributors(run.version))
        assert run.restores == []


def test_replicas_that_share_a_stager_keep_their_votes_through_its_restart():
    """Until the new one has answered, it is supposed to have what the old one had."""
    with story(homes=(0, 1, 1), lost_after_s=1.0) as run:
        for trainer in SOUND:
            run.loop(trainer).busy = "after", 5.0
        run.until("both are busy", lambda: all(run.loop(trainer).is_busy for trainer in SOUND))
        run.spoil_next_update("trainer-0")
        run.wait(2)
        run.kill("stager-1")
        run.wait(0.3)
        run.start("stager-1")
        run.train(5, within_s=10)
        assert run.restores == []
        nothing_wrong_was_kept(run)


def test_and_through_its_being_declared_lost_and_joining_again():
    with story(homes=(0, 1, 1), lost_after_s=1.0) as run:
        run.pause("trainer-0")
        run.kill("stager-1")
        run.wait(2)
        statuses = run.hold(GroupReport, lambda report: any(each.trainers > 1 for each in report.statuses))
        run.start("stager-1")
        run.wait(0.3)
        membership = run.site.posts[run.leader].program.leader._membership
        assert [old.trainers for old in membership.predecessors.values()] == [2]
        statuses.release()
        run.resume("trainer-0")
        run.train(5, within_s=10)
        assert not membership.predecessors
