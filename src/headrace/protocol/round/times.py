"""What the leader's recent rounds took, and the times that it therefore sets for the next batches.

The rules are in pacing.py, heavy.py and long_rounds.py, which stagers use too.
"""

from collections import deque
from statistics import median_low

from headrace.core.messages import Status
from headrace.protocol.round.heavy import choose_like_s
from headrace.protocol.round.long_rounds import choose_packing
from headrace.protocol.round.pacing import choose_batch_s

LONGEST_BATCH_S = 1e6


class RoundTimes:
    def __init__(self, now: float) -> None:
        self.batch_s = self.like_s = self.sample_bytes = 0.0  # see Assignment
        self.paced_at = now
        self._cycles_s: deque[float] = deque(maxlen=9)
        self._overheads_s: deque[float] = deque(maxlen=9)  # what those took beyond their batches

    @property
    def cycle_s(self) -> float:
        """The least time lately from one version to the next, so with no wait for samples; or 0."""
        return min(self._cycles_s, default=0.0)

    def note_cycle(self, took_s: float) -> None:
        self._cycles_s.append(took_s)

    def pace_batches(self, statuses: list[Status], now: float) -> None:
        gradients, self.paced_at = [status.gradients for status in statuses], now
        full_s = [each.batch_s for each in gradients if each.batch_s > 0]
        self._overheads_s.append(max(0.0, self._cycles_s[-1] - (self.batch_s or max(full_s, default=0.0))))
        self.batch_s = min(choose_batch_s(full_s, median_low(self._overheads_s)), LONGEST_BATCH_S)
        self.sample_bytes, long_s = choose_packing(gradients)
        self.like_s = choose_like_s(gradients) or long_s

    def round_s(self, statuses: list[Status]) -> float:
        """What a round should take. A node that has been slow all along has held up every recent one."""
        compute_s = median_low([s.gradients.compute_s for s in statuses if s.gradients.compute_s] or [0.0])
        return min(filter(None, (self.cycle_s, 2 * compute_s)), default=0.0)
