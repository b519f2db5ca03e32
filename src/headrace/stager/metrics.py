"""What a stager measures about its trainers, for people."""

from collections import defaultdict
from heapq import nsmallest
from math import exp

from headrace.core.monitoring.metrics import (
    ACTIVITIES,
    MOST_FAILED_CARDS,
    MOST_NAMED,
    Activity,
    StagerMetrics,
    TrainerMetrics,
    TrainerState,
)
from headrace.core.settings.config import MB
from headrace.protocol.replica.session import TrainerSession
from headrace.stager.samples.batching import Batcher
from headrace.stager.samples.shuffle import Shuffler
from headrace.stager.view import View

LEAST_EVERY_S = 0.5
METRICS_PER_S = 512  # from all stagers together
SILENT_S = 0.5
SILENT_BETWEEN_S = 2.0  # between steps, where a loop may log or save
BEHIND_VERSIONS = 3
CATCHING_UP_S = 2.0  # it is shown for this long, as it is often over between two looks
SLOW_SCALE, SLOW_MISSES = 0.8, 2
WAITING_SHARE = 0.7
OWN_TIME_S, OWN_TIME_BATCHES = 10.0, 4  # a trainer's own shares of time forget over the longer of these


class MetricsSampler:
    """Looks at the trainers on each tick. Their time is sampled, so that no code runs for it in a round."""

    def __init__(self, view: View, shuffler: Shuffler, batcher: Batcher) -> None:
        self._batcher, self._spoilt = batcher, shuffler.eval_buffer.spoilt
        self._view, self._buffer, self._gate = view, shuffler.buffer, shuffler.gate
        self._glanced_at = self._due_at = view.clock()
        self._spent_s: defaultdict[Activity, float] = defaultdict(float)
        self._starved: dict[TrainerSession, float] = {}  # the share of recent glances
        self._compute_s: dict[TrainerSession, float] = {}  # smoothed
        self._own_s: dict[TrainerSession, defaultdict[Activity, float]] = {}  # sums that fade
        self._watched_s: dict[TrainerSession, float] = {}  # the same, with the time that it was late
        self._behind_at: dict[TrainerSession, float] = {}
        self._unseen = 0.0

    def glance(self, sessions: list[TrainerSession]) -> None:
        now = self._view.clock()
        elapsed_s, self._glanced_at = now - self._glanced_at, now
        self._unseen = max(self._unseen, self._buffer.fill)
        before, self._starved = self._starved, {}
        watched_s, self._watched_s = self._watched_s, {}
        self._compute_s = {
            session: 0.9 * (self._compute_s.get(session) or session.speed.compute_s)
            + 0.1 * session.speed.compute_s
            for session in sessions
        }
        self._own_s = {session: self._own_s.get(session) or defaultdict(float) for session in sessions}
        for session in sessions:
            activity, own_s = self._activity(session), self._own_s[session]
            kept = exp(-elapsed_s / max(OWN_TIME_S, OWN_TIME_BATCHES * session.speed.turnaround_s))
            for each in own_s:
                own_s[each] *= kept
            self._watched_s[session] = kept * watched_s.get(session, 0.0) + elapsed_s
            self._starved[session] = 0.85 * before.get(session, 0.0) + 0.15 * (activity == "starved")
            if session.replica.version < 0 or self._view.version - session.replica.version >= BEHIND_VERSIONS:
                self._behind_at[session] = now
            elif not self._is_silent(session):
                replaying_s = 0.0 if activity == "starved" else session.supply.filled_share * elapsed_s
                for spent_s in self._spent_s, own_s:
                    spent_s[activity] += elapsed_s - replaying_s
                    spent_s["replaying"] += replaying_s
        self._behind_at = {session: at for session, at in self._behind_at.items() if now - at < CATCHING_UP_S}

    def read(self) -> StagerMetrics | None:
        """Of the trainers at the last glance, if metrics are due."""
        view = self._view
        if view.clock() < self._due_at:
            return None
        self._due_at = view.clock() + max(LEAST_EVERY_S, len(view.members) / METRICS_PER_S)
        trainers = [
            TrainerMetrics(
                session.trainer,
                session.name,
                self._state(session),
                session.replica.version,
                view.clock() - session.heard_at,
                self._compute_s[session],
                session.supply.scale,
                self._time_percent(session),
                session.workplaces,
                session.costly,
            )
            for session in self._starved
        ]
        guilty = self._spoilt.guilty
        metrics = StagerMetrics(
            trainers,
            dict(self._spent_s),
            self._unseen,
            self._buffer.reservoir_fill,
            self._gate.oldest_s,
            view.host.sockets(),
            view.budget.unseen_bytes / MB,
            view.budget.reservoir_bytes / MB,
            tuple(view.host.failed_cards()[:MOST_FAILED_CARDS]),
            tuple(nsmallest(MOST_NAMED, ((step, *source) for source, step in guilty.items()))),
            tuple((put.step, put.rank, put.kind) for put in self._buffer.fatal_puts.named)[-MOST_NAMED:],
            len({rank for rank, _ in guilty}),
        )
        self._spent_s.clear()
        self._unseen = self._gate.oldest_s = 0.0
        return metrics

    def _time_percent(self, session: TrainerSession) -> bytes:
        own_s, watched_s = self._own_s[session], self._watched_s[session] or 1.0
        return bytes(min(100, max(0, round(100 * own_s[each] / watched_s))) for each in ACTIVITIES)

    def _activity(self, session: TrainerSession) -> Activity:
        if session.is_computing:
            return "computing"
        has_applied = (
            session.submitted_on < session.replica.version == self._view.version and not session.replica.owed
        )
        if has_applied and session.supply.is_complete:
            return "between"
        short = self._buffer.ready < self._buffer.fresh_in(self._batcher.usual_size(session))
        # One whose last batch was filled with replays gets its next only when the round is over.
        in_round = session.supply.filled_share and session.submitted_on >= self._view.version
        return "starved" if session.supply.wants and short and not in_round else "exchanging"

    def _is_silent(self, session: TrainerSession) -> bool:
        """It owes us something, and has taken far longer than usual. A first batch may take any time."""
        if not session.speed.turnaround_s and session.replica.version == self._view.version:
            return False
        patience_s = SILENT_S + 3 * session.speed.turnaround_s
        return session.obliged and self._view.clock() - session.heard_at > patience_s

    def _leaves_its_batch(self, session: TrainerSession) -> bool:
        """The round waits for it to begin. With no other trainer, no update comes that it would then owe."""
        view = self._view
        is_between = session.speed.turnaround_s and not session.is_computing
        if not (is_between and session.is_awaited(view.version, view.host.now())):
            return False
        since = max([session.heard_at, *(batch.served_at for batch in session.supply.batches.values())])
        return view.clock() - since > SILENT_BETWEEN_S + 3 * session.speed.turnaround_s

    def _state(self, session: TrainerSession) -> TrainerState:
        if self._is_silent(session) or self._leaves_its_batch(session):
            return "silent"
        if (
            session.replica.version >= 0
            and session.speed.too_slow
            and (session.supply.scale < SLOW_SCALE or session.speed.misses >= SLOW_MISSES)
        ):
            return "slow"
        if session in self._behind_at:
            return "catching_up"
        if session.supply.scale < SLOW_SCALE:
            return "slow"
        return "waiting" if self._starved[session] > WAITING_SHARE else "training"
