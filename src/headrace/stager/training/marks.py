"""Where each trainer notes the batch that it is copying, so that a death in the copy counts (deaths.py).

A trainer copies a batch before it takes it, and says nothing meanwhile. One that is killed then, as for lack
of memory, would look like one that was suspended with the batch unread. A mark in the shared memory outlasts
it, and wakes nobody. That memory is never used for anything else, so a late write can spoil no sample.
"""

import numpy as np

from headrace.core.host import Memory

MOST_MARKS, MARK_BYTES = 512, 8


class CopyMarks:
    def __init__(self, memory: Memory) -> None:
        self._marks = memory.take(MOST_MARKS * MARK_BYTES).view(np.int64)
        self._marks.fill(0)  # batches are numbered from 1
        self._start = memory.locate(self._marks)
        self._free = list(range(MOST_MARKS))

    def lend(self) -> int | None:
        """Its offset, or None if all are lent."""
        return self._start + MARK_BYTES * self._free.pop() if self._free else None

    def take_back(self, offset: int | None) -> int:
        """Returns the batch that it names, or 0."""
        if offset is None:
            return 0
        self._free.append(index := (offset - self._start) // MARK_BYTES)
        return int(self._marks[index])
