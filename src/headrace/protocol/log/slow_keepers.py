"""Which other keeper is slow, as far as one keeper can tell from the heartbeats that it hears.

Every version passes through the leader and through etcd's leader, so a lossy link, a throttled process or a
slow disk on either sets the run's pace, though it is never silent for long enough to be replaced. A keeper
*accuses* one whose heartbeats stumble far more than another's do, or tell of far slower syncs. Its own
troubles, and a load that all share, delay all alike, so they accuse nobody. Nothing is done until a majority
accuse the same one (`Peers.slow`).
"""

from collections import defaultdict, deque
from collections.abc import Collection, Mapping

HELD_UP_S = 0.012  # less than TCP takes to send a lost packet again
HOLD_UPS, HOLD_UPS_WITHIN_S = 3, 6.0
# A leader has more to do than the others, so being sent late counts only if that is much of the time.
STOPPED_S, LONGEST_STOP_S = 0.02, 0.15  # a longer one counts as this, so that one pause accuses nobody
STOPS_S, STOPS_WITHIN_S = 0.4, 1.2
SLOW_SYNC_S = 0.01
MARGIN = 6  # times the steadiest other keeper's: on a busy machine, a leader has about half as many


class _Tally:
    """What has been counted against each keeper lately."""

    def __init__(self, enough: float, within_s: float) -> None:
        self._enough, self._within_s = enough, within_s
        self._counted: defaultdict[int, deque[tuple[float, float]]] = defaultdict(deque)

    def add(self, keeper: int, amount: float, now: float) -> None:
        self._counted[keeper].append((now, amount))

    def worst(self, keepers: Collection[int], now: float) -> int | None:
        for counted in self._counted.values():
            while counted and counted[0][0] < now - self._within_s:
                counted.popleft()
        totals = {keeper: sum(amount for _, amount in self._counted[keeper]) for keeper in keepers}
        least = self._enough + MARGIN * min(totals.values(), default=0.0)
        return max(
            (keeper for keeper in totals if totals[keeper] >= least), key=totals.__getitem__, default=None
        )


class Stumbles:
    def __init__(self) -> None:
        self._hold_ups, self._stops = _Tally(HOLD_UPS, HOLD_UPS_WITHIN_S), _Tally(STOPS_S, STOPS_WITHIN_S)

    def note(self, keeper: int, sent_late_s: float, delay_s: float, now: float) -> None:
        """`delay_s` is how much longer this heartbeat was on its way than the one before."""
        if delay_s > HELD_UP_S:
            self._hold_ups.add(keeper, 1, now)
        if sent_late_s > STOPPED_S:
            self._stops.add(keeper, min(sent_late_s, LONGEST_STOP_S), now)

    def accused(self, syncs_s: Mapping[int, tuple[float, float] | None], now: float) -> int | None:
        """`syncs_s` has each keeper that is being heard: see Heartbeat."""
        known = {keeper: each for keeper, each in syncs_s.items() if each}
        # The least against the median, or the first to notice that a shared disk is slow would be accused.
        slow_s = SLOW_SYNC_S + MARGIN * min((median_s for _, median_s in known.values()), default=0.0)
        slow_disks = (keeper for keeper, (least_s, _) in known.items() if least_s > slow_s)
        worst = self._stops.worst(syncs_s, now), self._hold_ups.worst(syncs_s, now), *slow_disks
        return next((keeper for keeper in worst if keeper is not None), None)
