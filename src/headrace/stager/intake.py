"""Measures how many bytes of fresh samples a second this stager's trainers can use.

Only time in which they had enough to train on counts, so a slow simulation does not pass for slow training.
A pause counts as one slow batch. The rate is unknown again when the trainers change, or when it could not
be measured for long.
"""

from math import exp

MEMORY_S, MEMORY_BATCHES = 10.0, 16  # the average forgets over the longer of these
LEAST_S, LEAST_BATCHES = 0.8, 2.5  # before there is a rate, counted as the average weighs them
LONGEST_GAP = 3.0  # times the usual time between two batches
FORGET_S, FORGET_BATCHES = 10.0, 16


class IntakeMeter:
    def __init__(self) -> None:
        self._trainers = 0
        self._used_bytes = self._used_at = self._measured_at = 0.0
        self._bytes = self._seconds = self._batches = 0.0  # sums that fade
        self._supplied_for = 0  # batches used since the buffer was last short of one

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
        self._supplied_for = 0
