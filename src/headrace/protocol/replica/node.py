"""What a node's replicas need, and how they vote, taken together."""

from collections.abc import Iterable
from typing import Protocol, TypeVar

from headrace.core.messages.status import Ballot
from headrace.protocol.replica.remote_replica import RemoteReplica
from headrace.protocol.replica.session_events import RunFacts


class Session(Protocol):
    """As much of a `TrainerSession` as is read here."""

    replica: RemoteReplica
    dismissed: bool

    def next_update(self, run: RunFacts) -> int: ...


SessionT = TypeVar("SessionT", bound=Session)


def lacking_update(active: Iterable[SessionT], run: RunFacts) -> int:
    """The oldest update that one of these trainers is ready for, or 0. One to repeat goes first."""
    wanted = [(update != s.replica.sent, update) for s in active if (update := s.next_update(run))]
    return min(wanted)[1] if wanted else 0


def _lost_update(active: list[SessionT], run: RunFacts) -> int:
    """The same, if no stager has that update any longer; otherwise 0."""
    is_lost = run.assignment is not None and run.assignment.recovery.update_donors.get(run.me) == 0
    return lacking_update(active, run) if is_lost else 0


def needing_snapshot(active: list[SessionT], run: RunFacts) -> list[SessionT]:
    """Those that hold no version, skip ahead, or wait for an update which no stager has any longer."""
    lacks = _lost_update(active, run)
    return [
        session
        for session in active
        if not (session.replica.owed or session.replica.dissent)
        and (session.replica.sent in (-1, lacks - 1) or session.replica.skips_ahead)
        if not session.replica.stays_put(run)
    ]


def wanting_snapshot(active: list[SessionT], run: RunFacts) -> list[SessionT]:
    """Those of them that are to be sent one."""
    return [
        session
        for session in needing_snapshot(active, run)
        if not session.replica.keeps_undone_training(run)  # I16: its loop must raise, with its model as it is
    ]


def cast_ballots(sessions: Iterable[SessionT], active: list[SessionT], run: RunFacts) -> list[Ballot]:
    """A trainer that has computed the run's version keeps its vote, however long it is silent afterwards."""
    if run.assignment and run.assignment.state:
        return []
    has_update, ballots = _lost_update(active, run) != run.version, []
    for each in sessions:
        if each.replica.version == run.version >= 0 and not each.dismissed:
            has_copy = each.replica.has_copy and each in active
            may_repeat = has_copy and has_update and not each.replica.is_repeated
            ballots.append(
                Ballot(each.replica.state, each.replica.is_repeated, may_repeat, may_go_back=has_copy)
            )
    return ballots


def count_yet_to_vote(active: list[SessionT], run: RunFacts) -> int:
    """Those that will compute the run's version. One that dissents may, but none that is to load."""
    stranded, is_lost = needing_snapshot(active, run), _lost_update(active, run) == run.version
    return sum(
        each.replica.dissent is not None
        or (
            0 <= each.replica.version < run.version
            and (each.replica.leaver is None or each.replica.leaving == run.version)
        )
        for each in active
        if each not in stranded and (each.replica.sent == run.version or not is_lost)
    )
