"""From which peers bytes have been arriving, also in the middle of a payload.

On a slow link one slice or update can take seconds. Counted in whole messages, that looks like a cut.
"""

from collections.abc import Callable
from weakref import WeakKeyDictionary

from headrace.core.host import Link


class Arrivals:
    def __init__(self, clock: Callable[[], float], recent_s: float) -> None:
        self._clock, self._recent_s = clock, recent_s
        self._received: WeakKeyDictionary[Link, int] = WeakKeyDictionary()
        self._arrived_at: dict[int, float] = {}

    def look(self, link: Link, peer: int) -> None:
        """Call often. The first look counts for nothing, so a link that keeps breaking shows no progress."""
        received = link.received
        if received != self._received.get(link, received):
            self.note(peer)
        self._received[link] = received

    def note(self, peer: int) -> None:
        if peer not in self._arrived_at:
            self._arrived_at = {other: self._arrived_at[other] for other in self.recent()}
        self._arrived_at[peer] = self._clock()

    def recent(self) -> list[int]:
        horizon = self._clock() - self._recent_s
        return [peer for peer, at in self._arrived_at.items() if at > horizon]
