"""How long a stager asks the open round to wait for a trainer, so that none is locked out for good."""

from headrace.core.stored.records import Phase
from headrace.protocol.replica.gradients import ON_TIME_S, ON_TIME_SHARE
from headrace.protocol.replica.session import TrainerSession
from headrace.protocol.replica.session_events import RunFacts
from headrace.protocol.replica.speed import MOST_MISSES_IN_A_ROW


def extension_s(session: TrainerSession, run: RunFacts, node_time: float) -> float:
    """How long the open round would have to wait for it, if it is locked out of rounds; otherwise 0."""
    if (
        not session.replica.follows_updates
        or session.replica.skips_ahead
        or session.submitted_on >= run.version
    ):
        return 0.0
    lag = run.version - session.replica.version
    return session.speed.extension_s(lag, session.usual_s, session.is_awaited(run.version, node_time))


def joining_s(session: TrainerSession, run: RunFacts, now: float) -> float:
    """As `extension_s`, for a snapshot. It is silent while it loads, and so need not be active."""
    if session.dismissed or not (run.assignment and run.assignment.phase is Phase.RUNNING):
        return 0.0
    return session.speed.joining.extension_s(run.version, run.budget.backlog_updates, now)


def owed_s(session: TrainerSession, run: RunFacts, node_time: float, now: float) -> float:
    """What its gradient should take, if one more miss would be too many and it has yet to submit."""
    is_stalled = session.obliged and now - session.heard_at > 2 * session.speed.turnaround_s
    is_coming = (
        session.replica.version >= 0 and session.submitted_on < run.version and session.replica.leaving < 0
    )
    is_fed = session.is_computing or session.supply.is_complete or session.replica.sent < run.version
    is_owed = session.speed.misses == MOST_MISSES_IN_A_ROW and is_coming and is_fed and not is_stalled
    return session.usual_s if is_owed and not _sits_out(session, run.version, node_time, now) else 0.0


def _sits_out(session: TrainerSession, version: int, node_time: float, now: float) -> bool:
    """It was told that it is too late for this round, and has not begun though it could have."""
    is_ready = session.replica.version == version and session.supply.is_complete and not session.is_computing
    is_quiet = now - session.heard_at > ON_TIME_SHARE * session.usual_s + ON_TIME_S
    return is_ready and is_quiet and session.deadline.has_passed(version, node_time)
