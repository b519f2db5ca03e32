"""When replicas split evenly so often that the run must stop.

A split is undone by going back to the last commit, which cures an accident. A step that is not reproducible
splits them again at once, and the run would throw its samples away for ever. So after a few splits with no
commit between them, trainers are turned away for long enough that any launcher gives up. Then they may try
again, so that mended ones need no other process restarted.
"""

import logging
from collections.abc import Callable

log = logging.getLogger(__name__)

MOST_SPLITS = 5
REFUSE_S = 60.0
NOT_REPRODUCIBLE = (
    "The optimizer's step is not reproducible, as replicas keep splitting evenly and nothing is kept: make "
    "its step hooks and the scheduler give the same bits everywhere, with the same number of threads and no "
    "random numbers but PyTorch's on the CPU, or else replace the faulty machine."
)


class Splits:
    def __init__(self, clock: Callable[[], float]) -> None:
        self._clock = clock
        self._commit, self._count, self._until = -1, 0, float("-inf")

    @property
    def error(self) -> str:
        return NOT_REPRODUCIBLE if self._clock() < self._until else ""

    def undone(self, commit: int) -> None:
        """A split has sent the run back to this checkpoint."""
        self._commit, self._count = commit, self._count + 1 if commit == self._commit else 1
        if self._count >= MOST_SPLITS:
            log.error(NOT_REPRODUCIBLE)
            self._until = self._clock() + REFUSE_S
