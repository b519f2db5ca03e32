"""What a feeder knows of the leader's clock, which counts seconds from the start of its term.

Both clocks are monotonic, so no time of day matters. An assignment arrives after it was sent, which bounds
the leader's clock from below. protocol/run/rank_order.py bounds it from above, by the reports.
"""

from collections import deque
from collections.abc import Callable

from headrace.core.records import LeaderTime

DRIFT = 1e-3  # between two monotonic clocks: NTP may slew each by half of this
REMEMBERED = 64  # assignments, so that a few that were held up do not spoil the bound


class LeaderClock:
    def __init__(self, now: Callable[[], float] = lambda: 0.0) -> None:
        self.now = now  # the node's clock
        self._term = 0
        self._heard: deque[tuple[float, float]] = deque(maxlen=REMEMBERED)  # the leader's time, and ours

    def hear(self, term: int, sent_s: float) -> None:
        if term != self._term:
            self._term = term
            self._heard.clear()
        self._heard.append((sent_s, self.now()))

    def at_least(self, at: float) -> LeaderTime | None:
        """What the leader's clock showed when the node's showed `at`. Negative if before its term."""
        bounds = [sent_s + at - heard_at - DRIFT * abs(at - heard_at) for sent_s, heard_at in self._heard]
        return (self._term, max(bounds)) if bounds else None
