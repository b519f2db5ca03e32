"""The intake of a stager's trainers, which sets the keep rate."""

from collections import deque
from math import exp, inf
from typing import NamedTuple

MEMORY_S, MEMORY_BATCHES = 10.0, 16  # the average forgets over the longer of these
LEAST_S, LEAST_BATCHES = 0.8, 2.5  # before there is a rate, counted as the average weighs them
LONGEST_GAP = 3.0  # times the usual time between two batches
FORGET_S, FORGET_BATCHES = 10.0, 16
QUICK_BATCHES = 6  # in a row, each in 1 / LONGEST_GAP of the usual time
LEAST_PAUSE_S, MOST_PAUSES = 0.2, 64
HABIT = 3  # pauses. A model may compile twice, and a fault may strike twice.
LEAST_PAUSED_SHARE = 0.05


class Pause(NamedTuple):
    ended_at: float
    seconds: float


class Pauses:
    """Tells the trainers' habit of pausing, as for a validation, from pauses that will not come again."""

    def __init__(self) -> None:
        self.share = self.usual_s = 0.0  # of the time, and of one pause; 0 if there is no such habit
        self._pauses: deque[Pause] = deque(maxlen=MOST_PAUSES)

    def note_batch(self, now: float, paused_s: float) -> None:
        if paused_s > LEAST_PAUSE_S:
            self._pauses.append(Pause(now, paused_s))
            telling = (each for each in self._pauses if each in self._latest(each.seconds))
            self._pauses = deque(telling, MOST_PAUSES)
        habits = (self._habit(now, each.seconds) for each in self._pauses)
        self.share, self.usual_s = max(filter(None, habits), default=(0.0, 0.0))

    def _latest(self, least_s: float) -> list[Pause]:
        """The last few that were so long, or more if they came close together."""
        long = [each for each in self._pauses if each.seconds >= least_s]
        return max(
            long[-HABIT:], [each for each in long if each.ended_at > long[-1].ended_at - MEMORY_S], key=len
        )

    def _habit(self, now: float, least_s: float) -> tuple[float, float] | None:
        if len(pauses := self._latest(least_s)) < HABIT:
            return None
        first, last = pauses[0].ended_at, pauses[-1].ended_at
        between_s = (last - first - sum(each.seconds for each in pauses[1:])) / (len(pauses) - 1)
        if now - last > 2 * between_s:
            return None
        paused_s = sum(min(each.seconds, 2 * least_s) for each in pauses)
        share = paused_s / max(MEMORY_S, paused_s + len(pauses) * between_s)
        return (share, paused_s / len(pauses)) if share > LEAST_PAUSED_SHARE else None


class IntakeMeter:
    """Measures how many fresh samples a second this stager's trainers can use.

    Only time in which they had enough to train on counts, so a slow simulation does not pass for slow
    training. A pause counts as one slow batch, unless it is their habit. The rate is unknown again when the
    trainers change, when it could not be measured for long, or when they have become far quicker: they would
    then starve on what the old rate brings, and could not measure a new one.
    """

    def __init__(self) -> None:
        self._trainers = 0
        self._used = self._used_at = self._measured_at = 0.0
        self._samples = self._seconds = self._batches = 0.0  # sums that fade
        self._supplied_for = 0  # batches used since the buffer was last short of one
        self._quick_for = 0
        self.pauses = Pauses()
        self._usual_gap_s = inf  # between two batches, as it was last known
        self._ticked_at = self._waited_s = 0.0  # since the last batch, unless for lack of samples

    @property
    def rate(self) -> float:
        """0 while it is unknown."""
        known = self._batches >= LEAST_BATCHES and self._seconds >= LEAST_S
        return (1 - self.pauses.share) * self._samples / self._seconds if known else 0.0

    def tick(self, now: float, trainers: int, used: float, waiting: float) -> None:
        """`used` is a running total. Whatever was used between two ticks counts as one batch."""
        longest_s = 2 * self.pauses.usual_s
        # In a long pause they count as gone.
        if trainers != self._trainers and (trainers or now - self._used_at > longest_s):
            self._trainers, self.pauses.usual_s = trainers, 0.0
            self._forget()
        gap_s = self._seconds / self._batches if self._batches else inf
        self._usual_gap_s = gap_s if self._batches else self._usual_gap_s
        if now - self._measured_at > longest_s + max(FORGET_S, FORGET_BATCHES * gap_s):
            self._forget()
        is_short = waiting <= (self._samples / self._batches if self._batches else 0.0)
        if not (is_short and trainers):  # a stager hands its samples on while they count as gone
            self._waited_s += now - self._ticked_at
        self._ticked_at = now
        if is_short:
            self._supplied_for = 0
        if used == self._used:
            return
        waited_s, self._waited_s = self._waited_s, 0.0
        self.pauses.note_batch(now, waited_s - LONGEST_GAP * self._usual_gap_s)
        is_quick = self._batches and LONGEST_GAP * (now - self._used_at) < gap_s
        self._quick_for = self._quick_for + 1 if is_quick else 0
        if self._quick_for >= QUICK_BATCHES:
            self._forget()
        # A batch is drawn while the one before it is computed, so both must have met a stocked buffer.
        if self._supplied_for >= 2:
            took_s = min(now - self._used_at, LONGEST_GAP * gap_s)
            kept = exp(-min(took_s / MEMORY_S, 1 / MEMORY_BATCHES))
            self._samples = kept * self._samples + used - self._used
            self._seconds = kept * self._seconds + took_s
            self._batches, self._measured_at = kept * self._batches + 1, now
        self._supplied_for += 1
        self._used, self._used_at = used, now

    def _forget(self) -> None:
        self._samples = self._seconds = self._batches = 0.0
        self._supplied_for = self._quick_for = 0
