"""What earlier steps say about this one: when each gradient will be final, and whether to send it then.

A gradient that changes after it has been sent must be sent again, and the whole round waits for that. One
that is held back until `step` costs only its own overlap. So both guesses here lean towards holding back.
Neither can make a sum wrong, since what was sent is checked at `step`.
"""

from enum import Enum

UNUSED = 0
BY_HAND = 1 << 30  # more firings than any step has
WINDOW_STEPS = 32
HIGHEST_LEVEL, STEPS_PER_LEVEL = 8, 16


class Firings:
    """How many times each parameter's hook is expected to fire in a step: the most that it has lately.

    A count that varies, with the size of a batch or with the branch that a model takes, thus causes no
    second send. "Lately" is the last one to two windows of steps.
    """

    def __init__(self, parameters: int) -> None:
        self.expected = [1] * parameters
        self._older = self._recent = [0] * parameters
        self._steps = 0

    def learn(self, fired: list[int], has_gradient: list[bool]) -> None:
        seen = [count or (BY_HAND if has else UNUSED) for count, has in zip(fired, has_gradient, strict=True)]
        self._recent = list(map(max, self._recent, seen))
        self.expected = list(map(max, self._older, self._recent))
        self._steps += 1
        if self._steps % WINDOW_STEPS == 0:
            self._older, self._recent = self._recent, [0] * len(seen)


class Mode(Enum):
    STREAM = "hooks write and announce"
    PROBE = "hooks only remember, to find out whether streaming would have worked"
    HOLD = "hooks only count"


class Backoff:
    """Stops streaming in a loop that changes its gradients after their hooks, as clipping does.

    Each failure raises the level by one. At level n, streaming is held for 2^(n-1) - 1 steps, and begins
    again after n probes in a row have passed. A run of steps that were streamed well lowers the level. The
    first step is a probe, so a loop that always changes its gradients never sends one twice.
    """

    def __init__(self) -> None:
        self._level = self._holds_left = self._streak = 0
        self._probes_left = 1

    @property
    def mode(self) -> Mode:
        return Mode.HOLD if self._holds_left else Mode.PROBE if self._probes_left else Mode.STREAM

    def held(self) -> None:
        self._holds_left = max(0, self._holds_left - 1)

    def checked(self, unchanged: bool) -> None:
        """The result for a step that was streamed or probed."""
        if not unchanged:
            self._level, self._streak = min(self._level + 1, HIGHEST_LEVEL), 0
            self._holds_left, self._probes_left = (1 << self._level - 1) - 1, self._level
        elif self._probes_left:
            self._probes_left -= 1
        else:
            self._streak += 1
            if self._level and self._streak % STEPS_PER_LEVEL == 0:
                self._level -= 1
