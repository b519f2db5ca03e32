"""The keep rate: the one number that sheds overload at its source.

The ranks should keep what training uses, plus a correction that holds the buffers' peak at a set level.
It moves slowly, over whole steps of the simulation, because a rate that swings favours some times over
others. It stays at 1 until the buffers are nearly full, so that a light load loses nothing.

What queues in the rings counts as if it had arrived. Where a flood is more than the stagers can read, the
buffers would otherwise look roomy while the rings overflow, and rings overflow at the heavy ranks first.
"""

from collections import deque
from typing import NamedTuple

TARGET_FILL, START_FILL = 0.7, 0.9
MIN_WINDOW_S, MIN_HORIZON_S = 4.0, 3.0
REPORT_AGE_S = 0.6
MIN_GAIN = 0.4  # as a share of the intake, for buffers that hold only moments of it
MIN_SUPPLY = 0.7  # of the intake: full buffers are run down slowly, so that no step goes unseen
SMOOTH_BLOCKS = 128  # buffers of fewer fill by jumps, and are followed more slowly
MAX_SLOWING = 4.0
MAX_QUEUED = 0.5  # of the fill, so that nodes that are cut off from the stagers cannot starve the rest


class _Reading(NamedTuple):
    at: float
    used_bytes: int
    fill: float


class Throttle:
    def __init__(self, rate: float) -> None:
        self.rate = rate
        self.intake = 0.0  # bytes a second
        self._idle_at = float("-inf")
        self._history: deque[_Reading] = deque(maxlen=4096)

    def update(
        self,
        now: float,
        used_bytes: int,
        fill: float,
        capacity: float,
        demand: float,
        step_s: float,
        queued: float = 0.0,
        grain: float = 0.0,
    ) -> None:
        """`used_bytes` is a running total; `demand` is the bytes a second kept for each unit of rate.

        `queued` is what the rings would add to `fill`, and `grain` what a usual block does.
        """
        history, slowing = self._history, min(max(1.0, SMOOTH_BLOCKS * grain), MAX_SLOWING)
        if not history or (not history[-1].fill and used_bytes == history[0].used_bytes):
            self._idle_at = now
        history.append(_Reading(now, used_bytes, fill))
        while len(history) > 2 and now - history[1].at >= max(slowing * MIN_WINDOW_S, 2 * step_s):
            history.popleft()
        peak = max(earlier for at, _, earlier in history if now - at <= 1.1 * step_s)
        elapsed_s = now - history[0].at
        # Time in which there was nothing to train on says nothing of what training can take.
        busy_s = max(min(elapsed_s, now - self._idle_at), 0.1)
        self.intake = intake = (used_bytes - history[0].used_bytes) / busy_s
        # What has arrived since the feeders reported must not count twice.
        floor = min(earlier for at, _, earlier in history if now - at <= REPORT_AGE_S)
        if demand <= 0 or elapsed_s < 1.0 or (self.rate >= 1 and max(peak, floor + queued) < START_FILL):
            return
        peak = max(peak, floor + min(queued, MAX_QUEUED))
        gain = max(capacity / max(slowing * MIN_HORIZON_S, 3 * step_s), MIN_GAIN * intake)
        supply = max(MIN_SUPPLY * intake, intake + (TARGET_FILL - peak) * gain)
        self.rate = min(1.0, supply / demand)
