"""How long the sum takes, as a leader has timed it, and so what a change of plan would cost.

A new plan keeps what owners have been sent, and repeats all the rest: the sums of the rows and the spread of
the mean. That is a *redo*. It is free while it can hide behind the backward pass. A plan that has stood for
long enough has only the last layer left when its last gradient comes. That is the sum's *end*.
"""

from collections import deque
from statistics import median_low

from headrace.protocol.round.survey import Planned

ENDS_KEPT, REDOS_KEPT = 4, 3
MOST_ENDS = 8  # in a redo, or one that met a pause would make every later round wait


class SumTimes:
    def __init__(self) -> None:
        self._ends_s: deque[float] = deque(maxlen=ENDS_KEPT)
        self._redos_s: deque[float] = deque(maxlen=REDOS_KEPT)

    def note_result(self, planned: Planned, closed_at: float, now: float) -> None:
        """A plan that spent most of its time before the close waited for gradients, and times no redo."""
        self._ends_s.append(now - closed_at)
        if planned.is_redo and closed_at - planned.at <= now - closed_at:
            self._redos_s.append(now - planned.at)

    @property
    def end_s(self) -> float:
        """The least of a few, as the others may have held part of a redo. One alone may be a pause."""
        return min(self._ends_s) if len(self._ends_s) > 1 else 0.0

    def redo_s(self, guess_s: float) -> float:
        timed_s = median_low(self._redos_s) if self._redos_s else guess_s
        return min(timed_s, max(2 * guess_s, MOST_ENDS * self.end_s))
