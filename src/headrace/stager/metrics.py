"""What a stager measures about its trainers: metrics for people, and the intake that sets the keep rate."""

from collections import defaultdict
from math import exp

from headrace.core.config import MB
from headrace.core.metrics import (
    ACTIVITIES,
    MOST_FAILED_CARDS,
    Activity,
    StagerMetrics,
    TrainerMetrics,
    TrainerState,
)
from headrace.protocol.replica.session import TrainerSession
from headrace.stager.samples.batching import Batcher
from headrace.stager.samples.gate import Gate
from headrace.stager.samples.replay_buffer import ReplayBuffer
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
MEMORY_S, MEMORY_BATCHES = 10.0, 16  # the average forgets over the longer of these
LEAST_S, LEAST_BATCHES = 0.8, 2.5  # before there is a rate, counted as the average weighs them
LONGEST_GAP = 3.0  # times the usual time between two batches
FORGET_S, FORGET_BATCHES = 10.0, 16
QUICK_BATCHES = 6  # in a row, each in 1 / LONGEST_GAP of the usual time


class MetricsSampler:
    """Looks at the trainers on each tick. Their time is sampled, so that no code runs for it in a round."""

    def __init__(self, view: View, buffer: ReplayBuffer, gate: Gate, batcher: Batcher) -> None:
        self._batcher = batcher
        self._view, self._buffer, self._gate = view, buffer, gate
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
            )
            for session in self._starved
        ]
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


class IntakeMeter:
    """Measures how many bytes of fresh samples a second this stager's trainers can use.

    Only time in which they had enough to train on counts, so a slow simulation does not pass for slow
    training. A pause counts as one slow batch. The rate is unknown again when the trainers change, when it
    could not be measured for long, or when they have become far quicker: they would then starve on what the
    old rate brings, and could not measure a new one.
    """

    def __init__(self) -> None:
        self._trainers = 0
        self._used_bytes = self._used_at = self._measured_at = 0.0
        self._bytes = self._seconds = self._batches = 0.0  # sums that fade
        self._supplied_for = 0  # batches used since the buffer was last short of one
        self._quick_for = 0

    @property
    def rate(self) -> float:
        """0 while it is unknown."""
        known = self._batches >= LEAST_BATCHES and self._seconds >= LEAST_S
        return self._bytes / self._seconds if known else 0.0

    def tick(self, now: float, trainers: int, used_bytes: float, waiting_bytes: float) -> None:
        """`used_bytes` is a running total. Whatever was used between two ticks counts as one batch."""
        if trainers != self._trainers:
            self._trainers = trainers
            self._forget()
        gap_s = self._seconds / self._batches if self._batches else float("inf")
        if now - self._measured_at > max(FORGET_S, FORGET_BATCHES * gap_s):
            self._forget()
        if waiting_bytes <= (self._bytes / self._batches if self._batches else 0.0):
            self._supplied_for = 0
        if used_bytes == self._used_bytes:
            return
        is_quick = self._batches and LONGEST_GAP * (now - self._used_at) < gap_s
        self._quick_for = self._quick_for + 1 if is_quick else 0
        if self._quick_for >= QUICK_BATCHES:
            self._forget()
        # A batch is drawn while the one before it is computed, so both must have met a stocked buffer.
        if self._supplied_for >= 2:
            took_s = min(now - self._used_at, LONGEST_GAP * gap_s)
            kept = exp(-min(took_s / MEMORY_S, 1 / MEMORY_BATCHES))
            self._bytes = kept * self._bytes + used_bytes - self._used_bytes
            self._seconds = kept * self._seconds + took_s
            self._batches, self._measured_at = kept * self._batches + 1, now
        self._supplied_for += 1
        self._used_bytes, self._used_at = used_bytes, now

    def _forget(self) -> None:
        self._bytes = self._seconds = self._batches = 0.0
        self._supplied_for = self._quick_for = 0
