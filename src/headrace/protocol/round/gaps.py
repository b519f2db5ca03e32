"""Why each long gap between two versions came, for `status` and the log. Nothing is decided by this."""

from collections import defaultdict, deque
from collections.abc import Collection
from statistics import median_low
from typing import NamedTuple

from headrace.core.messages import Status
from headrace.protocol.round.round import Round, RoundPhase
from headrace.protocol.round.stalls import gaps_in

LONG_ROUNDS = 2  # a gap is long if it lasts more than so many usual ones
LOOKS_FROM_ROUNDS = 1.25
USUAL_OF, MOST_KEPT, MOST_NAMED = 9, 8, 8


class GapCause(NamedTuple):
    why: str
    stagers: Collection[int] = ()


class LongGap(NamedTuple):
    version: int  # the one that ended it
    seconds: float
    why: str  # what most of the excess was spent waiting for
    nodes: list[str]  # those that were last waited for so


SILENCE = "silent stagers"
TAKEOVER = GapCause("a new leader to take charge")
LEADER = GapCause("the leader, which was paused or busy")
SWAP = GapCause("etcd and the keepers' disks")
CHECK = GapCause("a second node to check a step")
RECOVERY = GapCause("a restore, a retrain or the last commit")


def find_cause(round: Round, has_state: bool, statuses: list[Status], silent: set[int]) -> GapCause:
    """What the open round is waiting for. `has_state` if the vote on the version before it has ended."""
    planned = round.planned
    answered = max((status.heartbeat for status in statuses), default=0)
    needed = planned.needs if planned else ()
    if quiet := [s.stager for s in statuses if s.heartbeat < answered and s.stager in needed]:
        return GapCause(SILENCE, quiet)  # the round may end before they are suspected
    if planned and round.phase is RoundPhase.SUMMING:
        return GapCause("slices to arrive", {debtor for debtor, _ in gaps_in(planned.attempt, statuses)})
    current = [status for status in statuses if status.version == round.base]
    if not has_state and any(status.gradients.partials for status in current):
        return GapCause("a second computation of the last version")
    if working := [status.stager for status in statuses if status.gradients.working]:
        return GapCause("late gradients", working)
    if behind := [s.stager for s in statuses if s.node.active > s.node.replicas or s.version < round.base]:
        return GapCause("trainers to catch up", behind)
    if any(status.node.active for status in statuses):
        return GapCause("batches")
    return GapCause(SILENCE, silent) if silent else GapCause("any trainer")


class LongGaps:
    def __init__(self, began_at: float | None, now: float) -> None:
        """Times are by a clock that runs on through a pause. `began_at` is when the last leader was heard."""
        self.count = 0
        self.latest: deque[LongGap] = deque(maxlen=MOST_KEPT)
        self.longest: LongGap | None = None
        self._began_at, self._looked_at = now if began_at is None else began_at, now
        self._usual_s: deque[float] = deque(maxlen=USUAL_OF)
        self._spent_s = defaultdict(float, {TAKEOVER.why: now - self._began_at})
        self._nodes: dict[str, list[str]] = {}
        self._unjudged: LongGap | None = None  # a term's first, as only the next shows what is usual
        self._is_takeover = began_at is not None

    def is_overdue(self, paused_s: float, now: float) -> bool:
        """Ask at every tick, with the time since the last for which the leader did not run."""
        self._spent_s[LEADER.why] += paused_s
        self._looked_at += paused_s
        due_at = self._began_at + LOOKS_FROM_ROUNDS * median_low(self._usual_s or [0.0])
        self._looked_at = max(self._looked_at, min(due_at, now))
        return now > due_at

    def note_cause(self, why: str, nodes: list[str], now: float) -> None:
        self._spent_s[why] += now - self._looked_at
        self._nodes[why], self._looked_at = sorted(nodes)[:MOST_NAMED] or self._nodes.get(why, []), now

    def note_silence(self, nodes: list[str], for_s: float) -> None:
        """A plan needed these. Until they were suspected, it seemed to wait for gradients or slices."""
        self._spent_s[SILENCE] += for_s
        self._nodes[SILENCE] = sorted(nodes)[:MOST_NAMED]

    def note_version(self, version: int, now: float) -> list[LongGap]:
        """Returns the gaps that are newly known to be long."""
        why = max(self._spent_s, key=self._spent_s.__getitem__, default=LEADER.why)
        gap = LongGap(version, round(now - self._began_at, 3), why, self._nodes.get(why, []))
        long = []
        if not self._usual_s:
            self._unjudged = gap if self._is_takeover else None
        self._usual_s.append(now - self._began_at)
        if len(self._usual_s) > 1:
            limit_s = LONG_ROUNDS * median_low(self._usual_s)
            long, self._unjudged = [g for g in (self._unjudged, gap) if g and g.seconds > limit_s], None
        self.count += len(long)
        self.latest += long
        self.longest = max(filter(None, [self.longest, *long]), key=lambda each: each.seconds, default=None)
        self._began_at = self._looked_at = now
        self._spent_s, self._nodes = defaultdict(float), {}
        return long
