"""A trainer that leaves waits for its version to be committed, unless no such commit can come (I18)."""

from types import SimpleNamespace
from unittest.mock import patch

import pytest

from headrace.core.messages import (
    Committed,
    Dismiss,
    Gradient,
    Keep,
    Leave,
    LeaveAnswer,
    Load,
    Reached,
    Update,
    WantSnapshot,
)
from headrace.core.messages.status import Leaver
from headrace.core.stored.records import Decision
from headrace.protocol.recovery.leavers import Leavers
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.replica import ReplicaMachine
from tests.protocol.rig import status
from tests.protocol.script import story

STATE = 7


def test_the_only_one_leaves_at_a_restored_version():
    """Seed 3321. That version is a checkpoint's state already, so no commit will have its number."""
    with story(homes=(0,)) as run:
        run.lose_every_replica()
        run.next(Load)
        run.leave("trainer-0")
        run.loop("trainer-0").skipping = True
        run.next(Leave)
        assert run.restores == [0] and run.pointer.decision.restores == 0
        assert run.next(LeaveAnswer, within_s=0.5).message.fate == "saved"


def test_one_with_no_copy_leaves_just_after_its_replica_has_gone_wrong():
    """Seed 20147. It has nothing to save."""
    with story(homes=(0, 1, 2, 3, 4)) as run:
        run.train(3)
        run.loop("trainer-0").driver.machine._moves.repeats.copy_for = lambda _: None  # as just after a load
        run.loop("trainer-0").meddling = "during"
        run.next(Leave)
        run.next(Dismiss, within_s=0.5)


@pytest.mark.parametrize("busy_s", [0.0, 2.0])
def test_it_goes_no_further_than_its_own_last_gradient_while_others_train_on(busy_s):
    """(I16) A later version might not be committed when it goes."""
    with story(compute_s=0.005) as run:
        loop = run.loop("trainer-0")
        run.next(Gradient, sender="trainer-0")
        loop.busy = "after", busy_s
        run.leave("trainer-0")
        own = run.next(Leave).message.version
        assert run.next(LeaveAnswer).message.fate == "saved"
        assert loop.driver.version == own <= loop.driver.committed and run.version > own + 1


def test_trainers_that_leave_together_are_not_asked_for_a_version_that_will_never_come():
    in_shares = patch("headrace.protocol.recovery.commits.LEAST_SHARE_BYTES", 1)
    with story(homes=(0, 1), grace_ms=3000) as run, in_shares:
        for name in ("trainer-0", "trainer-1"):
            run.loop(name).slowness = 15
        run.train(4, within_s=30)
        run.wait(0.2)  # both are computing their last gradient
        run.leave("trainer-0")
        run.leave("trainer-1")
        run.next(Leave)
        last = run.version
        assert run.contributors(last) == {"trainer-0", "trainer-1"}
        run.until("their version is committed", lambda: run.committed == last, within_s=1.0)
        assert run.seen(WantSnapshot)[-1].message.share.parts == 2


def holding(version: int) -> ReplicaMachine:
    machine = ReplicaMachine(1, "trainer", STATE)
    machine.step(ev.DigestRead(Keep(version, STATE), STATE), 0.0)
    return machine


@pytest.mark.parametrize(("version", "is_saved"), [(7, False), (5, True), (2, True)])
def test_a_loaded_version_that_is_undone_is_not_saved_unless_it_was_a_restore(version, is_saved):
    machine = holding(version)
    for event in Committed(2, (5, 2)), Committed(12, (9, 2)), ev.Leaving(), Dismiss():
        machine.step(event, 0.0)
    assert machine.departure.is_known_saved == is_saved


@pytest.mark.parametrize("state", [STATE, STATE + 1])
def test_word_of_the_commit_is_enough_to_learn_that_it_was_outvoted(state):
    (machine := holding(3)).step(Committed(3, state=state), 0.0)
    assert machine.departure.is_outvoted == (state != STATE)


@pytest.mark.parametrize(("restore", "is_sure"), [((0, 0), True), ((5, 2), True), ((9, 8), False)])
def test_a_joiner_that_heard_of_a_later_commit_before_it_loaded_need_not_ask_the_ledger(restore, is_sure):
    machine = ReplicaMachine(1, "trainer", STATE)
    for event in Committed(12, restore), ev.DigestRead(Keep(7, STATE), STATE), ev.Leaving():
        machine.step(event, 0.0)
    assert machine.departure.is_known_saved == is_sure


def test_a_later_update_does_not_touch_the_model_of_one_that_is_leaving():
    machine = holding(3)
    for event in ev.UserCodeRan(), ev.Leaving():
        machine.step(event, 0.0)
    assert machine.step(Update(Decision(4, STATE), 0, newest=4), 0.0) == [Reached(3, STATE, answers=True)]


@pytest.mark.parametrize(
    ("version", "state", "fate"),
    [
        (1, 101, "unknown"),
        (2, 102, "saved"),
        (3, 103, "undone"),
        (4, 104, "undone"),
        (5, 102, "saved"),
        (6, 106, "saved"),
        (6, 666, "outvoted"),
        (8, 108, None),
    ],
)
def test_the_leaders_answer_where_version_5_restores_2_and_7_is_committed(version, state, fate):
    states = {each: 100 + each for each in range(9)} | {5: 102}
    commit = SimpleNamespace(file=SimpleNamespace(number=7), state=107)
    commit_log = SimpleNamespace(
        log_state=SimpleNamespace(restore=(5, 2)),
        published=SimpleNamespace(pointer=SimpleNamespace(commit=commit)),
        states=states,
        digest_on_record=states.get,
        is_leaving_pending=False,
    )
    leavers = Leavers(commit_log, has_looked=lambda since: True)
    leavers.survey([status(1, leavers=(Leaver(9, version, state),))], False, 0.0)
    assert leavers.answers == ({9: LeaveAnswer(version, state, fate)} if fate else {})
