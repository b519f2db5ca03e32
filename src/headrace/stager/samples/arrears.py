"""Notices when training stands still, as while a first batch compiles, and says how it makes up for that.

What is waiting in a stall has had no turn, and says nothing of the load. So it is set apart as *arrears*,
which go only if memory is short, or if they would make a drain long. They get half of the fresh samples at
first, and ever less: in all about as much training as the stall took, which is what other steps get. A
trickle then uses up the rest, as does any time that newer samples leave. See journal/arrears.md.
"""

from collections import deque
from statistics import median_low

STALL_S, STALL_WAITS, STALL_PAUSES = 10.0, 4, 2  # the least; in usual waits for a version; in usual pauses
LEAST_WAITS = 3  # that make one usual, since a model may compile more than once
FIRST_SHARE, LEAST_SHARE = 0.5, 0.03
LEAST_DRAIN_S, DRAIN_STALLS = 30.0, 2  # that an overloaded run's drain spends on arrears alone
LEFT_S = 2.0  # of training, which then stands for all that is left of them


class ArrearsPlan:
    def __init__(self, now: float) -> None:
        self.is_stalled = False
        self._ticked_at, self._version = now, 0
        self._waited_s = 0.0  # with samples to serve, since the last version
        self._waits_s: deque[float] = deque(maxlen=9)
        self._stalled_s = 0.0  # of all stalls whose arrears are left
        self._owed_s = self._trained_s = 0.0  # as the last of them ended; and since then
        self._drained_s = 0.0

    @property
    def share(self) -> float:
        """Of the fresh samples in a batch, for the arrears. Its sum over time is `_owed_s`."""
        return max(LEAST_SHARE, FIRST_SHARE * self._owed_part**2)

    @property
    def has_drained_enough(self) -> bool:
        return self._drained_s > max(LEAST_DRAIN_S, DRAIN_STALLS * self._stalled_s)

    @property
    def _owed_part(self) -> float:
        return self._owed_s / (self._owed_s + FIRST_SHARE * self._trained_s) if self._owed_s else 0.0

    def tick(
        self,
        now: float,
        version: int,
        has_samples: bool,
        has_arrears: bool,
        are_last: bool,
        pause_s: float = 0.0,
    ) -> None:
        """`are_last` says that the run drains, and has nothing but arrears left here.

        A pause of `pause_s` is the trainers' habit, and so a part of their pace: see stager/intake.py.
        """
        tick_s, self._ticked_at = now - self._ticked_at, now
        if not has_arrears:
            self._stalled_s = self._owed_s = self._drained_s = 0.0
        self._waited_s = self._waited_s + tick_s if has_samples else 0.0
        if version > self._version:
            if self.is_stalled:
                self._stalled_s += self._waited_s
                self._owed_s, self._trained_s = self._owed_s * self._owed_part + self._waited_s, 0.0
            else:
                self._trained_s += self._waited_s
                self._drained_s += self._waited_s * are_last
            self._waits_s.append(self._waited_s)
            self._version, self._waited_s = version, 0.0
        usual_s = median_low(self._waits_s) if len(self._waits_s) >= LEAST_WAITS else 0.0
        self.is_stalled = self._waited_s > max(STALL_S, STALL_WAITS * usual_s, STALL_PAUSES * pause_s)
