"""A stager's machines for one trainer, stepped by hand: its session, its gradients, and catching up."""

from dataclasses import replace
from random import Random
from typing import Any

import pytest

from headrace.core.layout import ModelSpec
from headrace.core.messages import (
    Assignment,
    Attach,
    Begin,
    Committed,
    Gradient,
    Leave,
    Part,
    Reached,
    Save,
    Saved,
    Snapshot,
    StartBy,
    Unavailable,
    Verdict,
    WantSnapshot,
    Written,
)
from headrace.core.samples import PutId, Span
from headrace.core.settings.memory_budget import Budget
from headrace.core.stored.records import Decision, FileRef, Phase
from headrace.core.transfer.chunks import WHOLE
from headrace.protocol.recovery import catch_up, donor
from headrace.protocol.replica import session_events as ev
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.round.submissions import (
    FactsChanged,
    FromSession,
    ReportSealed,
    Submissions,
    ToSession,
)
from tests.protocol.rig import filled

ME, PEER, STATE, MODEL = 1, 2, 7, ModelSpec(100, "float32", 0)
BUDGET = Budget(0, 0, 0, log_updates=2, backlog_updates=2, error="")


def run_at(version: int, **fields: Any) -> ev.RunFacts:
    usual = {"phase": Phase.RUNNING, "decision": Decision(version), "state": STATE, "plan": None}
    assignment = filled(Assignment, **usual | fields)
    return ev.RunFacts(ME, 5.0, BUDGET, assignment, MODEL, version, members={ME, PEER})


def session_at(version: int) -> TrainerSession:
    return TrainerSession(Attach(9, "trainer", MODEL, version, STATE, 0, version), Random(0), 0.0)


class Node:
    """One trainer at version 0, with its session's effects passed to the submissions and back."""

    def __init__(self) -> None:
        self.run, self.session, self.submissions = run_at(0), session_at(0), Submissions(0)
        self.assign(self.run)

    def assign(self, run: ev.RunFacts) -> list[Any]:
        self.run = run
        return self._carry_out(self.submissions.step(FactsChanged(), run, 0.0))

    def step(self, event: ev.SessionEvent) -> list[Any]:
        return self._carry_out(self.session.step(event, self.run, 0.0))

    def _carry_out(self, effects: list[Any]) -> list[Any]:
        rest = []
        for effect in effects:
            match effect:
                case ev.LendSlot(begin):
                    rest += self.step(ev.SlotLent(begin, "slot", 0, others_expected=False))
                case ev.DraftBegun() | ev.DraftGrew() | ev.DraftEnded() | ev.GradientIn():
                    event = FromSession(self.session, effect)
                    rest += self._carry_out(self.submissions.step(event, self.run, 0.0))
                case ToSession(_, event):
                    rest += self.step(event)
                case _:
                    rest.append(effect)
        return rest

    def serve(self, number: int) -> None:
        parts = [Part(Span(PutId(0, 1, 0, "x", 8), 0, 8), True, [(0, 32)])]
        self.step(ev.BatchServed(number, ev.ServedBatch(parts, "draws", 8, 32, 0.0), {}, 1.0, 0.0))

    def submit(self, written: int = MODEL.elements) -> list[Any]:
        self.serve(1)
        self.step(Begin(0, 1, STATE))
        self.step(Written(1, 8, [(0, written)]))
        return self.step(Gradient(1, 1, 0, STATE, 0.5, 0.1, draft=1))


def test_the_samples_of_a_gradient_that_counts_are_used_once():
    node = Node()
    assert node.submit() == [ReportSealed()]
    (partial,) = node.submissions.partials
    assert (partial.fresh, partial.fresh_bytes) == (8, 32)
    assert node.assign(run_at(1, used=[partial.id])) == [Verdict(1, 1), ev.MarkUsed("draws", 1)]
    assert node.assign(run_at(2, used=[partial.id])) == []


def test_the_samples_of_a_gradient_that_was_left_out_go_back():
    node = Node()
    node.submit()
    assert node.assign(run_at(1)) == [Verdict(1, 0, 1), ev.ReturnSamples("draws")]


def test_a_gradient_that_was_not_wholly_written_misses_at_once():
    node = Node()
    assert node.submit(written=99)[-2:] == [Verdict(1, 0, 0), ev.ReturnSamples("draws")]
    assert node.submissions.partials == []


def test_after_one_miss_a_trainer_that_is_ready_is_awaited_until_it_is_too_late_to_begin():
    """I11. Otherwise the round closes once the others have submitted, with its Begin on the way."""
    node = Node()
    node.submit()
    node.serve(2)
    assert Verdict(1, 0, 1) in node.assign(run_at(1, closes_in_s=1.0))
    (start_by,) = node.step(ev.Reassigned(0.0))
    assert node.session.is_awaited(1, start_by.time)
    assert not node.session.is_awaited(1, start_by.time + 0.01)
    assert not node.session.is_awaited(2, 0.0)  # it has fallen behind, as a paused one does


def test_a_joiner_may_begin_early_in_a_long_round_but_not_near_its_end():
    for closes_in_s, may_begin in (18.0, True), (7.0, False):
        run = run_at(1, closes_in_s=closes_in_s, compute_s=16.0, heartbeat_s=0.04)
        told = session_at(1).step(ev.Reassigned(100.0), run, 0.0)
        assert [each.time > 100.0 for each in told if isinstance(each, StartBy)] == [may_begin]


def test_a_paused_trainer_is_sent_a_bounded_run_of_updates_and_is_then_not_counted():
    session, run = session_at(0), run_at(9)
    while version := session.next_update(run):
        session.step(ev.UpdateAtHand(Decision(version), "vector", 0, 0), run, 100.0)
    assert session.replica.sent == BUDGET.backlog_updates
    assert session.is_active(run, 104.0) and not session.is_active(run, 106.0)
    session.step(Reached(1, STATE, answers=True), run, 106.0)
    assert session.is_active(run, 106.0) and session.next_update(run) == 3


def test_two_readers_share_one_save_which_is_described_once_its_digest_is_on_record():
    machine, session, run = donor.SnapshotDonor(), session_at(3), run_at(3, state=0)
    (ask,) = machine.step(donor.ReaderAsked("a", WantSnapshot(3)), run, [session], 0.0)
    session.step(ev.SaveWanted(Save(False, WHOLE, 0, ask.room_bytes), "room"), run, 0.0)
    assert machine.step(donor.ReaderAsked("b", WantSnapshot(3)), run, [session], 0.0) == []
    saved, _ = session.step(Saved(3, STATE, 64, 5), run, 0.0)
    assert machine.step(saved, run, [session], 0.0) == []
    snapshot = Snapshot(FileRef("checkpoint", 3, 5, 64), 3, STATE)
    answers = machine.step(donor.DigestsRecorded(), run_at(3), [session], 0.0)
    assert answers == [donor.AnswerReader("a", snapshot), donor.AnswerReader("b", snapshot)]


def test_a_joiner_asks_again_with_more_patience_when_its_donor_is_silent_and_stops_when_refused():
    joiner, run = catch_up.Joiner(), run_at(3, snapshot_donors={ME: PEER})
    polled = catch_up.JoinPolled([session_at(-1)], (1, 0), timed_out=False, still_s=0.0)
    (first,) = joiner.step(polled, run, 0.0)
    assert (first.donor, first.request) == (PEER, WantSnapshot(3))
    assert joiner.step(polled, run, 1.0) == []
    ended, _, second = joiner.step(replace(polled, timed_out=True), run, 2.0)
    assert ended == catch_up.EndTransfer() and second.limit_s > first.limit_s
    assert catch_up.EndTransfer() in joiner.step(catch_up.DonorAnswered(Unavailable()), run, 2.0)
    assert joiner.source is None


def test_nothing_piles_up_for_a_hung_trainer_and_it_is_told_the_latest_when_it_wakes():
    session = session_at(0)
    session.step(ev.UpdateAtHand(Decision(1), "vector", 0, 0), run_at(1), 0.0)

    def assign(version: int, now: float) -> list[Any]:
        run = replace(run_at(version, closes_in_s=1.0, heartbeat_s=0.04), committed=version - 1)
        return session.step(ev.Reassigned(now), run, now)

    assert [type(each) for each in assign(2, 1.0)] == [Committed, StartBy]
    assert not any(assign(version, float(version)) for version in range(10, 100))
    session.step(Reached(1, STATE, answers=True), run_at(100), 100.0)
    assert assign(100, 100.0) == [Committed(99), StartBy(100, 101.0)]


def test_a_trainer_that_hangs_through_the_close_finds_the_last_commit():
    session, run = session_at(0), replace(run_at(9), committed=9)
    session.step(ev.UpdateAtHand(Decision(1), "vector", 0, 0), run_at(1), 0.0)
    told = session.step(ev.Reassigned(60.0), run, 60.0) + session.step(ev.RunClosed(False), run, 60.0)
    assert told.count(Committed(9, state=STATE)) == 1


def test_a_hung_trainer_is_told_of_the_commit_that_saves_its_version_since_no_later_assignment_may_come():
    session = session_at(0)
    session.step(ev.UpdateAtHand(Decision(1), "vector", 0, 0), run_at(1), 0.0)
    told = []
    for version in range(10, 100):
        run = replace(run_at(version), committed=version // 50 * version)
        told += session.step(ev.Reassigned(float(version)), run, float(version))
    assert told[-1:] == [Committed(50, state=STATE)] and len(told) <= 2


def restored_at_1(version: int = 1, **fields: Any) -> ev.RunFacts:
    return run_at(version, restore=(1, 0), **fields)


def is_dismissed(node: Node) -> bool:
    node.step(ev.Reassigned(0.0))
    return node.session.dismissed


@pytest.mark.parametrize("is_blank", [False, True])
@pytest.mark.parametrize("is_applied", [False, True])
def test_a_trainer_that_leaves_is_not_dismissed_before_its_gradient_is_judged(is_applied, is_blank):
    node = Node()
    node.session = session_at(1)
    node.assign(restored_at_1())
    node.serve(1)
    for message in Begin(1, 1, STATE), Written(1, 8, [(0, 100)]), Gradient(1, 1, 1, STATE, 0.5, 0.1, draft=1):
        node.step(message)
    if is_blank:
        node.step(Reached(-1, STATE + 1, False))
    node.step(Leave(1, STATE))
    assert not is_dismissed(node)
    node.assign(restored_at_1(2, used=[node.submissions.partials[0].id] * is_applied))
    assert is_dismissed(node) == is_blank  # any other waits for the leader's answer
