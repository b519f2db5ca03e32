"""Memory for batches, used again once the user has let go of it.

malloc hands large arrays back to the kernel, so each new batch would be faulted in and zeroed before it
was filled. Here an array's memory is kept when the last view or tensor of it dies.
"""

import weakref
from collections import deque
from contextlib import suppress

import numpy as np

from headrace.core.columns import Bytes

LEAST_BYTES = 256 << 10  # malloc does well with anything smaller
MOST_SPARES = 16


class Recycler:
    """Any thread may take arrays or drop them."""

    def __init__(self) -> None:
        self._spares: deque[Bytes] = deque(maxlen=MOST_SPARES)

    def take(self, nbytes: int) -> Bytes:
        """Uninitialised, and the caller's for as long as it refers to any of it."""
        if nbytes < LEAST_BYTES:
            return np.empty(nbytes, np.uint8)
        room = self._spare(nbytes)
        if room is None:
            room = np.empty(nbytes + nbytes // 4, np.uint8)  # ragged columns vary
        # Built on a memoryview, not sliced: only then do its views keep it alive, and not just the room.
        array = np.frombuffer(room.data, np.uint8, nbytes)
        weakref.finalize(array, self._spares.append, room)
        return array

    def _spare(self, nbytes: int) -> Bytes | None:
        with suppress(IndexError):  # another thread took the last
            for _ in range(len(self._spares)):
                room = self._spares.popleft()
                if nbytes <= len(room) <= 2 * nbytes:
                    return room
                self._spares.append(room)
        return None
