"""How fast a rank offers bytes. Output comes in bursts, so it is measured by the step, not the second."""

from collections import defaultdict

SMOOTHING = 0.3  # the newest step's weight
LATE_STEPS = 2  # a rank that is silent for this many periods begins to count for less


class Demand:
    def __init__(self) -> None:
        self.step_s = 0.0
        self._step: tuple[int, int] | None = None
        self._began_at = 0.0
        # Bytes by the policy's weight: of the present step, and of the usual one.
        self._present: defaultdict[float, float] = defaultdict(float)
        self._usual: dict[float, float] = {}

    def note(self, incarnation: int, step: int, put_at: float, nbytes: int, weight: float) -> None:
        if (incarnation, step) != self._step:
            if self._step is not None and put_at > self._began_at:
                gain = SMOOTHING if self.step_s else 1.0
                self.step_s += gain * (put_at - self._began_at - self.step_s)
                self._usual = {
                    key: (1 - gain) * self._usual.get(key, 0.0) + gain * self._present[key]
                    for key in sorted({*self._usual, *self._present})
                }
                self._present.clear()
            self._step, self._began_at = (incarnation, step), put_at
        self._present[weight] += nbytes

    @property
    def step_bytes(self) -> float:
        return sum((self._usual or self._present).values())

    def rate(self, now: float, keep_rate: float) -> float:
        """Bytes a second that the rank would keep for each unit of keep rate; 0 until a period is known."""
        if not self.step_s:
            return 0.0
        most = 1 / keep_rate if keep_rate > 0 else float("inf")
        step_bytes = sum(nbytes * min(weight, most) for weight, nbytes in self._usual.items())
        return step_bytes / max(self.step_s, (now - self._began_at) / LATE_STEPS)
