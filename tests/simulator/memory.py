"""A stager's shared memory, poisoned the moment that a piece is free. The poison reads as NaN."""

import mmap
import weakref
from typing import Any

import numpy as np

from headrace.core.columns import Bytes
from headrace.core.extents import Extents
from tests.simulator.world import Broken

CAPACITY_BYTES = 64 << 20
POISON = 0xFF


class Memory:
    """Implements core.host.Memory. `data` is what a trainer maps."""

    def __init__(self) -> None:
        self._map = mmap.mmap(-1, CAPACITY_BYTES, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
        self.data: Bytes = np.frombuffer(self._map, np.uint8)
        self._start = self.data.ctypes.data
        self._extents = Extents(CAPACITY_BYTES)
        self._loans: dict[int, weakref.ref[Bytes]] = {}
        self._frozen: dict[int, int] = {}  # by offset: the bytes once it is free, and until then 0

    def take(self, nbytes: int) -> Bytes:
        offset = self._extents.take(nbytes)
        if offset is None:
            raise Broken("Bounded", "a stager's shared memory keeps growing")
        array: Bytes = np.ndarray(nbytes, np.uint8, self._map, offset)
        array.fill(POISON)
        self._loans[offset] = weakref.ref(array, lambda _: self._free(offset, nbytes))
        return array

    slot = scratch = take

    def move_in(self, private: Bytes) -> Bytes:
        array = self.take(len(private))
        array[:], private[:] = private, POISON
        return array

    def file(self, nbytes: int, warm: bool = False) -> Bytes:
        return self.take(nbytes)

    def locate(self, array: np.ndarray[Any, Any]) -> int:
        offset = array.ctypes.data - self._start
        if not 0 <= offset < CAPACITY_BYTES:
            raise ValueError("this array is not in shared memory")
        return offset

    def warm(self, nbytes: int) -> None:
        """A first touch takes no simulated time."""

    def cool(self, nbytes: int) -> None:
        """Nothing is warm."""

    def limit(self, nbytes: float) -> None:
        """A free page costs nothing."""

    def unmap(self, part: Bytes) -> None:
        """Nothing is mapped."""

    def age(self) -> None:
        """The poison already stands for whatever may become of a free page."""

    shed = trim = keep_pages = age

    def freeze(self) -> None:
        self._frozen = dict.fromkeys(self._loans, 0) | self._frozen

    def thaw(self) -> None:
        frozen, self._frozen = self._frozen, {}
        for offset, nbytes in frozen.items():
            if nbytes:
                self._free(offset, nbytes)

    def abandon(self) -> None:
        """The stager has died, and its trainers may go on reading what it left."""
        self._loans.clear()

    def _free(self, offset: int, nbytes: int) -> None:
        if offset in self._frozen:
            self._frozen[offset] = nbytes
            return
        del self._loans[offset]
        self.data[offset : offset + nbytes] = POISON
        self._extents.give_back(offset, nbytes)
