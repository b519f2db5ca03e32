"""The run moves on while a snapshot is being fetched (I12, I18)."""

from random import Random
from types import SimpleNamespace

import pytest

from headrace.core.messages import (
    Assignment,
    Attach,
    FileChunk,
    GroupReport,
    Load,
    Reached,
    Snapshot,
    Unavailable,
    WantSnapshot,
)
from headrace.core.messages.assignment import VoteTerms
from headrace.protocol.recovery.donor import AnswerReader, ReaderAsked, SnapshotDonor
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import RunFacts
from tests.protocol.machines import MODEL
from tests.protocol.rig import filled
from tests.protocol.script import story


def test_it_does_not_take_back_a_neighbour_that_has_gone_wrong_since():
    """Seed 23 found a healed replica at an older version than it had held."""
    with story() as run:
        chunks = run.hold(FileChunk, to="stager-0")
        run.add_trainer(stager=0)
        run.until("the joiner's snapshot is on its way", lambda: chunks.caught)
        run.train(3)
        run.outvote("trainer-0")
        run.next(Reached, lambda reached: reached.version < 0, sender="trainer-0")

        before = run.version
        chunks.release()
        run.until(
            "it is healed", lambda: run.version > before and "trainer-0" in run.contributors(run.version)
        )
        run.train(3)


def test_a_joiner_that_was_sent_to_the_keepers_does_not_take_their_checkpoint_for_a_later_version():
    """Seed 286 found it asking again, on the word of an assignment that named the keepers once more."""
    with story(homes=(0, 1)) as run:
        chunks = run.hold(FileChunk, sender="keeper", to="stager-1")
        run.lose_every_replica()
        run.until("it fetches the checkpoint", lambda: chunks.caught)
        run.train(3)
        run.next(Assignment, lambda assignment: assignment.state == 0, to="stager-1")

        reports = run.hold(GroupReport)  # so the leader takes it to be fetching still
        for end in run.site.network.stalled:
            end.go_down()
        chunks.release()
        run.wait(0.06)
        reports.release()
        run.until("it contributes", lambda: "trainer-1" in run.contributors(run.version))


def test_a_joiner_is_not_sent_back_to_a_donor_that_has_nothing_left_to_give():
    """Seed 2188 found it asking the same one for ever."""
    with story(homes=(0,), stagers=2) as run:
        run.hold(Snapshot)
        run.add_trainer(stager=1)
        run.next(WantSnapshot, sender="stager-1", to="stager-0")
        run.wait(0.1)
        donors = {run.stager_id("stager-1"): run.stager_id("stager-0")}
        run.next(Assignment, lambda assignment: assignment.recovery.snapshot_donors == donors)

        run.kill("trainer-0")
        run.wait(0.1)
        assert run.assignment.recovery.snapshot_donors == {}


def test_nor_does_a_donor_keep_it_waiting_for_an_update_that_a_restore_has_made_impossible():
    """The other half of seed 2188. Its trainer holds version 4, and nobody has an update to version 5."""
    session = TrainerSession(Attach(1, "trainer", MODEL, 4, 7, 0, 4), Random(0), now=0.0)
    assignment = filled(Assignment, update_donors={1: 0}, decision=None, vote=VoteTerms(), restore=(0, 0))
    run = RunFacts(1, 5.0, SimpleNamespace(backlog_updates=4), assignment, MODEL, version=5)
    answers = SnapshotDonor().step(ReaderAsked("joiner", WantSnapshot(5)), run, [session], now=0.0)
    assert answers == [AnswerReader("joiner", Unavailable())]


def test_no_restore_begins_while_a_joiner_can_have_a_snapshot_that_a_stager_has_kept():
    """Seed 943364 found the leader undoing a version as it sent a joiner for it (I20)."""
    with story(homes=(0,), stagers=2) as run:
        run.train(2)
        joiner = run.add_trainer(stager=1)
        run.until("it contributes", lambda: joiner in run.contributors(run.version))
        answer = run.hold(Snapshot, to="stager-0")
        run.kill("trainer-0", joiner)
        run.start("trainer-0")
        run.until("it has been sent for the snapshot", lambda: answer.caught)
        run.wait(1.2)
        answer.release()
        run.train(3)
        assert not run.restores


@pytest.mark.parametrize("joiners", [1, 2])
def test_a_trainer_may_give_a_large_snapshot_back_only_if_no_other_loads_it(joiners, monkeypatch):
    monkeypatch.setattr("headrace.protocol.recovery.donor.MOST_KEPT_BYTES", 0)
    with story(homes=(0,), stagers=2) as run:
        run.train(2)
        chunks = run.hold(FileChunk, to="stager-1")
        for _ in range(joiners):
            run.add_trainer(stager=1)
        run.until("the snapshot is on its way", lambda: chunks.caught)
        run.wait(0.2)
        chunks.release()
        run.next(Load, lambda load: load.is_own == (joiners == 1))
