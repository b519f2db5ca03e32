"""How much of a ring's memory stays resident."""

GRAIN_BYTES = 1 << 20
MOST_AT_ONCE_BYTES = 32 << 20
IDLE_STEPS, IDLE_S = 8, 5.0


class Footprint:
    """How much of a ring to keep resident. Load moves between ranks, so each gives back what it once needed.

    Touching a page again costs ten times its copy. So memory goes back only after it has lain unused for both
    several steps and several seconds, and never what was reserved.

    A ring's contents all leave soon, so lowering its top is enough. A stager keeps some blocks for the whole
    run, and must find the holes between them: see `transport/memory.py`.
    """

    def __init__(self) -> None:
        self._reserved = self._resident = 0
        self._peak = self._last_peak = 0  # of the present stretch of steps, and of the one before
        self._step, self._steps, self._began_at = -1, 0, 0.0

    def reserve(self, nbytes: int) -> None:
        self._reserved = max(self._reserved, nbytes)

    def note(self, step: int, top: int, now: float, warmed: int = 0) -> None:
        """After each put, with the end of what the ring has in use, and of what the feeder touched ahead."""
        if self._steps == 1 and step != self._step and not self._last_peak:  # a whole step has shown its need
            self._resident = max(self._resident, warmed)
        self._steps, self._step = self._steps + (step != self._step), step
        if self._steps > IDLE_STEPS and now - self._began_at > IDLE_S:
            self._last_peak, self._peak, self._steps, self._began_at = self._peak, 0, 0, now
        self._peak, self._resident = max(self._peak, top), max(self._resident, top)

    def give_back(self) -> range:
        """Bytes of the ring's data that are free, and that the caller should now release."""
        needed = max(self._reserved, self._peak * 5 // 4, self._last_peak * 5 // 4)
        end = self._resident // GRAIN_BYTES * GRAIN_BYTES
        start = max(-(-needed // GRAIN_BYTES) * GRAIN_BYTES, end - MOST_AT_ONCE_BYTES)
        if start < end:
            self._resident = start
        return range(start, end)
