"""Where each trainer notes the batch that it is copying, so that a death in the copy counts (deaths.py).

A trainer copies a batch before it takes it, and says nothing meanwhile. One that is killed then, as for lack
of memory, would look like one that was suspended with the batch unread. A mark in the shared memory outlasts
it, and wakes nobody. That memory is never used for anything else, so a late write can spoil no sample.

Two words after each mark go the other way: that trainer's lease (protocol/replica/main_role.py), and until
when its `close` may take it that the commit waits for a second node's check (protocol/round/checkers.py).
"""

import numpy as np
from numpy.typing import NDArray

from headrace.core.host import Memory

MOST_MARKS, MARK_BYTES = 512, 24


class CopyMarks:
    def __init__(self, memory: Memory) -> None:
        self._marks = memory.take(MOST_MARKS * MARK_BYTES).view(np.int64)
        self._marks.fill(0)  # batches are numbered from 1
        self._start = memory.locate(self._marks)
        self._free = list(range(MOST_MARKS))

    def lend(self) -> int | None:
        """Its offset, or None if all are lent."""
        if not self._free:
            return None
        offset = self._start + MARK_BYTES * self._free.pop()
        self.lease(offset).fill(0.0)
        return offset

    def take_back(self, offset: int | None) -> int:
        """Returns the batch that it names, or 0."""
        if offset is None:
            return 0
        self._free.append(index := (offset - self._start) // MARK_BYTES)
        return int(self._marks[MARK_BYTES // 8 * index])

    def lease(self, offset: int) -> NDArray[np.float64]:
        """The two words after the mark at this offset."""
        word = (offset - self._start) // 8 + 1
        return self._marks[word : word + 2].view(np.float64)
