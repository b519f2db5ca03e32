"""Keeps the swaps that can wait out of the way of those that decide versions.

Swaps go one at a time, and each waits for etcd to sync its log. On a shared file system that takes tens of
milliseconds, so a version that comes just after a segment was named would wait for two syncs. A change that
can wait therefore goes now only if it will be done before the next version is expected. Otherwise it goes in
that version's own swap, and shares its sync.
"""

from collections import deque
from statistics import median

SLOW_SWAP_S = 0.01  # a quicker swap is not worth steering round
LONGEST_SWAP_S = 0.25  # that is allowed for: swaps also show the standbys that this keeper is alive
REMEMBERED = 9


class SwapTiming:
    def __init__(self) -> None:
        self._swaps_s: deque[float] = deque(maxlen=REMEMBERED)
        self._gaps_s: deque[float] = deque(maxlen=REMEMBERED)  # from a decision until the next is proposed
        self._decided_at: float | None = None  # None from a proposal until its decision

    @property
    def swap_s(self) -> float:
        return median(self._swaps_s or [0.0])

    def note_swap(self, seconds: float) -> None:
        self._swaps_s.append(seconds)

    def note_proposal(self, now: float) -> None:
        if self._decided_at is not None:
            self._gaps_s.append(now - self._decided_at)
        self._decided_at = None

    def note_decision(self, now: float) -> None:
        self._decided_at = now

    def wait_s(self, now: float) -> float:
        """How long a change should wait for a version to go with. It is never more than two swaps take."""
        swap_s = min(self.swap_s, LONGEST_SWAP_S)
        if swap_s < SLOW_SWAP_S or self._decided_at is None or not self._gaps_s:
            return 0.0
        due_at = self._decided_at + median(self._gaps_s)
        return 0.0 if now + swap_s <= due_at else max(0.0, due_at + swap_s - now)
