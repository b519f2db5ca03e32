"""Which of a rank's starts is its latest, when their records reach the leader in any order.

Launchers number the starts in HEADRACE_START, and the highest is the latest. Where numbers are equal or
missing, a start is the later if it is known to have been alive after the last news of the other: by the clock
of a node that ran both, or because that news was in the ledger by then. Two nodes' clocks are never compared.
Where neither is later, the worse news stands, and the rank is *unordered* until a later start settles it.

The leader writes its conclusion into each event batch before filing it, so the log state, the metrics and
every reader of the ledger agree. The next leader inherits only what `StartsOnRecord` has.
"""

from collections import OrderedDict
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from headrace.core.stored.records import EventBatch, RankNews, Sighting
from headrace.protocol.log.log_state import LogState

MOST_RANKS = 1 << 17  # that are remembered. The rest are treated as inherited.
MOST_RIVALS = 8
UNNAMED = -1  # as `began_ns`, for a start that is inherited
BEST_TO_WORST: tuple[RankNews, ...] = ("finished", "running", "failed_when_told", "failed")


class Start(NamedTuple):
    """The last news of one start of a rank."""

    seen: Sighting
    filed_by: int  # a segment

    @property
    def gravity(self) -> int:
        return BEST_TO_WORST.index(self.seen.news)

    def follows(self, other: "Start") -> bool:
        ours, theirs = self.seen, other.seen
        if _numbers_tell(ours, theirs):
            return ours.number > theirs.number
        if ours.clock is not None and ours.clock == theirs.clock:
            return ours.alive_at >= theirs.alive_at
        return ours.alive_after >= other.filed_by


class RankOrder:
    def __init__(self, log_state: LogState) -> None:
        self._log_state, self._resumes = log_state, log_state.resumes
        self._inherited_by = log_state.starts.filed_by
        # By rank: the starts that no other is known to follow, the worst last. Nearly always there is one.
        self._rivals: OrderedDict[int, list[Start]] = OrderedDict()

    def settle(self, batch: EventBatch) -> EventBatch:
        """The batch as it is to be filed: it tells of each rank's latest start, whoever saw that."""
        if self._resumes != self._log_state.resumes:  # all that was before the close is earlier
            self._resumes = self._log_state.resumes
            self._rivals.clear()
        segment = self._log_state.segments + 1
        overlapping = [seen.rank for seen in batch.sightings if self._enter(Start(seen, segment))]
        rivals = {seen.rank: self._rivals[seen.rank] for seen in batch.sightings}
        numbers = {rank: min(start.seen.number for start in starts) for rank, starts in rivals.items()}
        self._log_state.starts.note(segment, numbers, overlapping)
        while len(self._rivals) > MOST_RANKS:
            _, forgotten = self._rivals.popitem(last=False)
            self._inherited_by = max(self._inherited_by, *(start.filed_by for start in forgotten))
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
        )

    def _enter(self, new: Start) -> bool:
        """Returns whether an ending that is still to come could be taken for another start's."""
        seen = new.seen
        starts = self._rivals.pop(seen.rank, None) or self._inherited(seen.rank)
        starts = [start for start in starts if not self._stands_in_for(start.seen, seen)]
        if same := next((start for start in starts if start.seen.began_ns == seen.began_ns), None):
            starts.remove(same)
            new = _joined(same, new)
        rivals = [start for start in starts if not new.follows(start)]
        if not any(start.follows(new) for start in rivals):
            rivals.append(new)
        self._rivals[seen.rank] = sorted(rivals, key=lambda start: start.gravity)[-MOST_RIVALS:]
        is_hidden = new.seen.news == "running" and self._rivals[seen.rank][-1] is not new
        alike = [start.seen for start in starts if not _numbers_tell(start.seen, seen)]
        return any(is_hidden or other.news == "running" for other in alike)

    def _inherited(self, rank: int) -> list[Start]:
        """The start that an earlier leader took for this rank's latest, if it heard of any."""
        log_state = self._log_state
        if rank not in BitMap.deserialize(log_state.opened_ranks):
            return []
        finished, failed = BitMap.deserialize(log_state.finished_ranks), log_state.attendance.ranks.failed
        news: RankNews = "finished" if rank in finished else "failed" if rank in failed else "running"
        return [Start(Sighting(rank, 0, UNNAMED, news, log_state.starts.number_of(rank)), self._inherited_by)]

    def _stands_in_for(self, inherited: Sighting, seen: Sighting) -> bool:
        """A start that had opened before is the one that was running, unless another was open too."""
        if not (inherited.began_ns == UNNAMED and inherited.news == "running" and seen.continues):
            return False
        return not _numbers_tell(inherited, seen) and not self._log_state.starts.have_overlapped(seen.rank)


def _numbers_tell(one: Sighting, other: Sighting) -> bool:
    return one.number != other.number and 0 not in (one.number, other.number)


def _joined(old: Start, new: Start) -> Start:
    """Two sightings of one start. An ending is final, though a dead feeder's last word may come after it."""
    last = old if new.seen.news == "running" != old.seen.news else new
    return last._replace(seen=replace(last.seen, alive_after=max(old.seen.alive_after, new.seen.alive_after)))
