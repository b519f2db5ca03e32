"""Has the leader notice silences sooner, for as long as that pays.

Rounds stand still from when an owner stops until it is suspected. Quicker heartbeats and a shorter patience
save most of that time, but take CPU, and each stager that they suspect in vain costs a second attempt. So the
leader is *alert* only while pauses are frequent, and few of the silences that it finds are mere hiccups.
"""

HASTE = 4  # while it is alert, the least heartbeat and the least patience are so many times shorter
ALERT_FROM, MOST = 1.5, 4.0  # pauses, less hiccups
HICCUP = 0.5  # what one costs, in pauses that were noticed sooner
HALF_LIFE_S = 5.0


class Vigilance:
    def __init__(self, now: float) -> None:
        self._pauses, self._counted_at = 0.0, now
        self._early, self._paused = set[int](), set[int]()

    @property
    def haste(self) -> int:
        return HASTE if self._pauses >= ALERT_FROM else 1

    def note(self, silent: set[int], paused: set[int], now: float) -> None:
        """The `paused` are those of the silent that the usual patience would have found too."""
        self._pauses *= 0.5 ** ((now - self._counted_at) / HALF_LIFE_S)
        self._pauses += bool(paused - self._paused) - HICCUP * bool(self._early - silent)
        self._pauses = min(max(0.0, self._pauses), MOST)
        self._early, self._paused, self._counted_at = silent - paused, paused, now
