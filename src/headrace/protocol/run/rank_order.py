"""Which of a rank's starts is its latest, when their records reach the leader in any order.

The latest is the one that was last known to be alive. A feeder dates each `Sighting` by its node's monotonic
clock, and that is turned into an interval on the leader's. One start is later than another if one feeder saw
both and says so, or if its whole interval is. No time of day is used.

Where neither is later, the worse news stands, and the rank is *unordered* until a later start settles it.

The leader writes its conclusion into each event batch before filing it. So the log state, the metrics and
every reader of the ledger agree, and none of them compares clocks. The intervals are not stored: the next
leader inherits each rank's state, the time of the last sighting of any, and which ranks are *doubled*: have
had two starts with no ending on record, so that an ending may be either's.
"""

import math
from collections import OrderedDict
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.core.leader_clock import DRIFT
from headrace.core.records import EventBatch, LeaderTime, RankNews, Sighting
from headrace.protocol.log.log_state import LogState

MOST_RANKS = 1 << 17  # that are remembered. The rest are treated as inherited.
MOST_RIVALS = 8
BEST_TO_WORST: tuple[RankNews, ...] = ("finished", "running", "failed_when_told", "failed")


class ClockReadings(NamedTuple):
    """Of one report."""

    sent_at: float  # by its node's clock
    sent_after: LeaderTime | None
    arrived_s: float  # by the leader's

    def no_later_than(self, at: float) -> float:
        """The leader's time when the node's was `at`."""
        return self.arrived_s + at - self.sent_at + DRIFT * abs(at - self.sent_at)


class Start(NamedTuple):
    """When one start of a rank was last known to be alive, and how it was then."""

    seen: Sighting
    feeder: int  # 0 for a state that is inherited
    earliest_s: float = -math.inf
    latest_s: float = math.inf

    @property
    def gravity(self) -> int:
        return BEST_TO_WORST.index(self.seen.news)


class RankOrder:
    def __init__(self, log_state: LogState) -> None:
        self._log_state, self._resumes = log_state, log_state.resumes
        self._inherited_at = log_state.last_sighting_at
        # By rank: the starts that no other is known to follow. There is nearly always just one.
        self._rivals: OrderedDict[int, list[Start]] = OrderedDict()
        self._quickest: dict[int, ClockReadings] = {}  # by feeder

    def hear(self, feeder: int, report: ClockReadings) -> None:
        """Call it for every report, since one that was held up says little about its node's clock."""
        if feeder not in self._quickest:
            self._forget_feeders()
        bound_s = self._quickest.setdefault(feeder, report).no_later_than(report.sent_at)
        has_stood_still = self._in_this_term(report.sent_after) > bound_s  # as a suspended machine's does
        if report.arrived_s <= bound_s or has_stood_still:
            self._quickest[feeder] = report

    def settle(self, batch: EventBatch, report: ClockReadings) -> EventBatch:
        """The batch as it is to be filed: it tells of each rank's latest start, whoever saw that."""
        if self._resumes != self._log_state.resumes:  # all that was before the close is earlier
            self._resumes = self._log_state.resumes
            self._rivals.clear()
        now = self._log_state.term, report.arrived_s
        inherited = self._inherited({seen.rank for seen in batch.sightings} - self._rivals.keys())
        were_doubled, doubled = BitMap.deserialize(self._log_state.doubled_ranks), BitMap()
        for seen in batch.sightings:
            # A start that had opened before is the one that was running, if no other was open too.
            is_only_start = seen.continues and seen.rank not in were_doubled
            if (news := inherited.pop(seen.rank, None)) and not (news == "running" and is_only_start):
                self._rivals[seen.rank] = [Start(Sighting(seen.rank, 0, -1, news), 0)]
            rivals_before = self._rivals.get(seen.rank, [])
            running = {start.seen.began_ns for start in rivals_before if start.seen.news == "running"}
            self._enter(self._date(seen, batch.writer, report))
            if running - {seen.began_ns} or self._opens_late(seen):
                doubled.add(seen.rank)
        rivals = {seen.rank: self._rivals[seen.rank] for seen in batch.sightings}
        while len(self._rivals) > MOST_RANKS:
            _, forgotten = self._rivals.popitem(last=False)
            latest_s = max((start.latest_s for start in forgotten if start.feeder), default=0.0)
            self._inherited_at = max(self._inherited_at, (self._log_state.term, latest_s))
        latest = [starts[-1].seen for starts in rivals.values()]

        def ranks(*news: RankNews) -> list[int]:
            return [seen.rank for seen in latest if seen.news in news and seen.incarnation]

        return replace(
            batch,
            opened_ranks=ranks("running", "failed_when_told", "failed"),
            finished_ranks=ranks("finished"),
            failed_ranks=tuple(ranks("failed_when_told", "failed")),
            failed_unasked=tuple(ranks("failed")),
            sightings=(),
            latest=tuple((seen.rank, seen.incarnation) for seen in latest),
            unordered_ranks=tuple(
                r for r, starts in rivals.items() if starts[0].gravity < starts[-1].gravity
            ),
            settled_at=now,
            doubled_ranks=tuple(doubled - were_doubled),
        )

    def _opens_late(self, seen: Sighting) -> bool:
        """Another start stands for the rank already, so this one's ending may come after the next opens."""
        return seen.news == "running" and self._rivals[seen.rank][-1].seen.began_ns != seen.began_ns

    def _enter(self, new: Start) -> None:
        rank = new.seen.rank
        starts = self._rivals.pop(rank, [])
        if same := next((start for start in starts if start.seen.began_ns == new.seen.began_ns), None):
            starts.remove(same)
            new = _joined(same, new)
        starts = [start for start in starts if not self._follows(new, start)]
        if not any(self._follows(start, new) for start in starts):
            starts.append(new)
        self._rivals[rank] = sorted(starts, key=lambda start: start.gravity)[-MOST_RIVALS:]

    def _follows(self, one: Start, other: Start) -> bool:
        if not other.feeder:
            term, seconds = self._log_state.term, one.earliest_s
            times = [(term, seconds), one.seen.after or (term, seconds)]
            return any(time[1] >= 0 and time > self._inherited_at for time in times)
        if one.feeder == other.feeder and one.seen.at is not None and other.seen.at is not None:
            return one.seen.at >= other.seen.at
        return one.earliest_s > other.latest_s

    def _date(self, seen: Sighting, feeder: int, report: ClockReadings) -> Start:
        if seen.at is None:
            return Start(seen, feeder, latest_s=report.arrived_s)
        earliest_s = self._in_this_term(seen.after)
        if earliest_s == -math.inf:  # it was seen before its feeder had heard of this leader
            age_s = report.sent_at - seen.at
            earliest_s = self._in_this_term(report.sent_after) - age_s - DRIFT * abs(age_s)
        latest_s = min(report.arrived_s, self._quickest.get(feeder, report).no_later_than(seen.at))
        if earliest_s > latest_s:  # some clock has stood still
            return Start(seen, feeder, latest_s=report.arrived_s)
        return Start(seen, feeder, earliest_s, latest_s)

    def _in_this_term(self, time: LeaderTime | None) -> float:
        return time[1] if time and time[0] == self._log_state.term else -math.inf

    def _inherited(self, ranks: set[int]) -> dict[int, RankNews]:
        """The states of those that have been heard of since the run was last opened."""
        log_state = self._log_state
        finished, failed = BitMap.deserialize(log_state.finished_ranks), log_state.attendance.ranks.failed
        return {
            rank: "finished" if rank in finished else "failed" if rank in failed else "running"
            for rank in BitMap(ranks) & BitMap.deserialize(log_state.opened_ranks)
        }

    def _forget_feeders(self) -> None:
        accounts = self._log_state.accounts
        if len(self._quickest) > 2 * len(accounts):
            self._quickest = {feeder: each for feeder, each in self._quickest.items() if feeder in accounts}


def _joined(old: Start, new: Start) -> Start:
    """Two sightings of one start. An ending is final, though a dead feeder's last word may come after it."""
    told = old.seen if new.seen.news == "running" != old.seen.news else new.seen
    dated = new if (new.earliest_s, new.latest_s) >= (old.earliest_s, old.latest_s) else old
    seen = replace(dated.seen, news=told.news, incarnation=told.incarnation)
    return dated._replace(seen=seen, latest_s=max(old.latest_s, new.latest_s))
