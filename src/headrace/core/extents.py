"""Hands out pieces of a region of memory: best fit, with free neighbours joined.

Untouched space is used last, so the resident size follows the peak in use, not the capacity.
"""

from bisect import bisect_left, insort

ALIGNMENT = 64


def aligned(nbytes: int) -> int:
    return max(ALIGNMENT, -(-nbytes // ALIGNMENT) * ALIGNMENT)


class Extents:
    def __init__(self, capacity: int) -> None:
        self.capacity = capacity  # may be raised at any time
        self.in_use = 0
        self.top = 0  # everything from here on is free
        self._holes: list[tuple[int, int]] = []  # (size, offset), sorted
        self._size_at: dict[int, int] = {}
        self._start_before: dict[int, int] = {}

    @property
    def largest_free(self) -> int:
        at_top = (self.capacity - self.top) // ALIGNMENT * ALIGNMENT
        return max(at_top, self._holes[-1][0] if self._holes else 0)

    def take(self, nbytes: int) -> int | None:
        """The offset of a free piece, or None if there is none that large."""
        size = aligned(nbytes)
        found = bisect_left(self._holes, (size, 0))
        if found < len(self._holes):
            offset = self._holes[found][1]
            spare = self._remove_hole(offset) - size
            if spare:
                self._add_hole(offset + size, spare)
        elif self.top + size <= self.capacity:
            offset, self.top = self.top, self.top + size
        else:
            return None
        self.in_use += size
        return offset

    def give_back(self, offset: int, nbytes: int) -> None:
        end = offset + aligned(nbytes)
        self.in_use -= end - offset
        if end in self._size_at:
            end += self._remove_hole(end)
        if offset in self._start_before:
            offset = self._start_before[offset]
            self._remove_hole(offset)
        if end == self.top:
            self.top = offset
        else:
            self._add_hole(offset, end - offset)

    def _add_hole(self, offset: int, size: int) -> None:
        insort(self._holes, (size, offset))
        self._size_at[offset] = size
        self._start_before[offset + size] = offset

    def _remove_hole(self, offset: int) -> int:
        size = self._size_at.pop(offset)
        del self._start_before[offset + size]
        del self._holes[bisect_left(self._holes, (size, offset))]
        return size
