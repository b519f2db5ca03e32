"""A mean that the script's hooks may write to, though it lies in the stager's memory."""

import mmap
from typing import Any

import numpy as np
from numpy.typing import NDArray

PRESENT, SWAPPED, OF_A_FILE = (np.uint64(1 << bit) for bit in (63, 62, 61))  # in Linux's `pagemap`


class PrivateMean(np.ndarray[Any, Any]):
    """It is mapped copy-on-write for one update, so that no write to it reaches anybody else."""

    shared: NDArray[Any]  # the same values, in the mapping that lasts

    @classmethod
    def of(cls, private: NDArray[Any], shared: NDArray[Any]) -> "PrivateMean":
        mean = private.view(shared.dtype, cls)
        mean.shared = shared
        return mean

    def for_reading(self, arrays: dict[int, NDArray[Any]]) -> dict[int, NDArray[Any]]:
        """The same flat arrays. Any part of this mean that nobody has written to comes from `shared`.

        Its pages are mapped already, where the private ones would each take a fault in every update.
        """
        start, is_written = self.ctypes.data, self._written_pages()
        shared, found = self.shared.view(np.uint8), dict(arrays)
        for key, array in arrays.items():
            lo = array.ctypes.data - start
            if 0 <= lo <= self.nbytes - array.nbytes:
                first, last = (
                    (start % mmap.PAGESIZE + at) // mmap.PAGESIZE for at in (lo, lo + array.nbytes)
                )
                if not is_written[first : last + 1].any():
                    found[key] = shared[lo : lo + array.nbytes].view(array.dtype)
        return found

    def _written_pages(self) -> NDArray[np.bool_]:
        """All of them, if the kernel does not tell."""
        first, last = (at // mmap.PAGESIZE for at in (self.ctypes.data, self.ctypes.data + self.nbytes - 1))
        entries = np.zeros(last + 1 - first, np.uint64)
        self.item(0)  # so the first page must be present
        try:
            with open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
                pagemap.seek(first * entries.itemsize)
                is_told = pagemap.readinto(entries.data) == entries.nbytes and entries[0] & PRESENT
        except OSError:
            is_told = False
        is_written: NDArray[np.bool_] = (entries & SWAPPED != 0) | (
            entries & (PRESENT | OF_A_FILE) == PRESENT
        )
        return is_written | (not is_told)
