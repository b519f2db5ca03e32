"""A trainer loses its stager after submitting, and asks what became of its gradient (I4, I5).

Whatever it is told must stay true, though the leader may still hear of that gradient, or be replaced.
"""

import pytest

from headrace.core.messages import Attach, Begin, Gradient, Verdict
from headrace.core.messages.assignment import FORGOTTEN
from headrace.core.stored.records import Joined
from headrace.keeper import archiver
from headrace.protocol.log import log_state
from headrace.protocol.log.log_state import LogState
from headrace.protocol.replica.session import FORGOTTEN_VERDICT
from headrace.protocol.round.round import GradientVoided
from tests.protocol.machines import OneRound
from tests.protocol.rig import computing, sealed
from tests.protocol.script import story
from tests.protocol.test_log_state import version as version_with


def test_a_gradient_that_was_called_missed_does_not_count_when_its_stagers_last_status_turns_up():
    leader = OneRound(3)
    leader.at(0.0, *map(computing, (1, 2, 3)))
    leader.machine.step(GradientVoided(trainer=3, gradient=1), 0.4)
    assert leader.at(0.5, *map(sealed, (1, 2, 3))) == ("SUMMING", [1, 2])


def test_nor_does_one_whose_stager_has_been_declared_dead():
    leader = OneRound(3)
    leader.members.remove(3)
    assert leader.at(0.5, *map(sealed, (1, 2, 3))) == ("SUMMING", [1, 2])


@pytest.mark.parametrize("restarted", [False, True])
def test_a_stager_that_dies_while_its_gradient_is_being_decided_is_declared_dead_only_afterwards(restarted):
    with story(lost_after_s=1.0) as run:
        decision, version = run.catch_decision(), run.version + 1
        run.kill("stager-2")
        run.wait(0.2)
        if restarted:
            run.start("stager-2")
        run.wait(0.6 if restarted else 1.2)
        decision.release()

        run.start("stager-2")
        assert run.next(Verdict, to="trainer-2").message.version == version
        run.close_and_audit()


def test_a_trainer_that_comes_back_to_the_stager_with_its_gradient_is_answered_by_that_stager():
    """The leader would call it missed, but a new leader would not know that, and would count it."""
    with story(homes=(0, 0), stagers=2, grace_ms=400) as run:
        run.train(1)
        run.next(Begin, sender="trainer-1")
        run.pause(
            "trainer-1"
        )  # so its neighbour's gradient waits on the node, where the leader cannot see it
        submitted = run.next(Gradient, sender="trainer-0")
        submitted.end.refuse()
        run.next(Attach, sender="trainer-0")
        run.wait(0.1)
        run.kill(run.leader)

        run.train(1)
        assert "trainer-0" in run.contributors(run.version)
        assert run.next(Verdict, to="trainer-0").message.version == run.version


def be_forgotten(run, monkeypatch) -> int:
    """Returns the version that has trainer-2's last gradient, of which its dead stager never heard."""
    monkeypatch.setattr(log_state, "MAX_TRAINERS_REMEMBERED", 2)
    decision, version = run.catch_decision(), run.version + 1
    run.kill("stager-2")
    decision.release()
    run.train(3)
    assert "trainer-2" in run.contributors(version)
    return version


@pytest.mark.parametrize("kept_in", ["a recent segment", "an old segment", "the archive"])
def test_a_trainer_that_the_log_state_has_forgotten_is_told_by_the_ledger(kept_in, monkeypatch):
    with story() as run:
        version = be_forgotten(run, monkeypatch)
        if kept_in != "a recent segment":
            run.wait(2.0)
        if kept_in == "the archive":
            monkeypatch.setattr(archiver, "PART_SEGMENTS", 1)
            run.until("it is compacted", lambda: run.pointer.archive)
            run.restart(run.leader)
        run.start("stager-2")
        assert run.next(Verdict, to="trainer-2").message.version == version
        run.close_and_audit()


def test_a_forgotten_trainer_whose_gradient_missed_is_told_so(monkeypatch):
    with story() as run:
        monkeypatch.setattr(log_state, "MAX_TRAINERS_REMEMBERED", 1)
        run.hold(Gradient, sender="trainer-2")
        run.train(3)
        run.site.network.holds.clear()
        run.restart("stager-2")
        assert run.next(Verdict, to="trainer-2").message.version == 0


def test_a_forgotten_trainer_is_not_told_that_it_missed_if_its_version_is_on_no_disk(monkeypatch):
    with story() as run:
        be_forgotten(run, monkeypatch)
        run.wait(2.0)
        for disk in run.site.platters:
            del disk.files[max((f for f in disk.files if f.kind == "segment"), key=lambda f: f.number)]
        run.start("stager-2")
        run.until("it is answered", lambda: run.errors)
        assert run.errors.pop() == FORGOTTEN_VERDICT


@pytest.mark.parametrize(("base", "verdict"), [(6, FORGOTTEN), (7, 0)])
def test_only_a_gradient_for_a_version_with_a_forgotten_trainer_has_no_verdict(base, verdict, monkeypatch):
    monkeypatch.setattr(log_state, "MAX_TRAINERS_REMEMBERED", 1)
    state = LogState()
    state.enter(Joined(1, "stager", "node-1"))
    for number, trainer in (7, 30), (8, 40):
        state.enter(version_with(number, 1, trainer))
    state = LogState.unpack(state.pack())
    assert state.verdict(trainer=50, gradient=1, base=base) == verdict
    assert state.verdict(trainer=40, gradient=8, base=7) == 8
    assert state.verdict(trainer=40, gradient=9, base=base) == 0
