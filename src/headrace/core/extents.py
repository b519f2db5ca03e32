"""A best-fit allocator for a region of memory, which joins free neighbours.

Untouched space is used last, so the resident size follows the peak in use, not the capacity. But best fit
has no reason to leave the space that a past peak touched. For that a line can be drawn: holes that begin
below it are used first.
"""

import math
from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator

ALIGNMENT = 64


def aligned(nbytes: int) -> int:
    return max(ALIGNMENT, -(-nbytes // ALIGNMENT) * ALIGNMENT)


class Extents:
    def __init__(self, capacity: int) -> None:
        self.capacity = capacity  # may be raised at any time
        self.in_use = 0
        self.top = 0  # everything from here on is free
        self._line = math.inf
        self._low: list[tuple[int, int]] = []  # the holes below the line, as (size, offset), sorted
        self._high: list[tuple[int, int]] = []
        self._size_at: dict[int, int] = {}
        self._start_before: dict[int, int] = {}

    @staticmethod
    def with_taken(capacity: int, pieces: Iterable[tuple[int, int]]) -> "Extents":
        """Each piece is an offset and a size."""
        extents = Extents(capacity)
        for offset, nbytes in sorted(pieces):
            if offset > extents.top:
                extents._add_hole(extents.top, offset - extents.top)
            extents.top = offset + aligned(nbytes)
            extents.in_use += aligned(nbytes)
        return extents

    @property
    def largest_free(self) -> int:
        at_top = (self.capacity - self.top) // ALIGNMENT * ALIGNMENT
        return max(at_top, self._low[-1][0] if self._low else 0, self._high[-1][0] if self._high else 0)

    def draw_line(self, line: int) -> None:
        self._line, holes = line, sorted(self._low + self._high)
        self._low = [hole for hole in holes if hole[1] < line]
        self._high = [hole for hole in holes if hole[1] >= line]

    def free(self, least_bytes: int) -> Iterator[range]:
        """The holes that are at least this large, and all that is above the top."""
        for holes in (self._low, self._high):
            for size, offset in holes[bisect_left(holes, (least_bytes, 0)) :]:
                yield range(offset, offset + size)
        yield range(self.top, self.capacity)

    def take(self, nbytes: int) -> int | None:
        """The offset of a free piece, or None if there is none that large."""
        size = aligned(nbytes)
        holes = self._low if self._low and self._low[-1][0] >= size else self._high
        found = bisect_left(holes, (size, 0))
        if found < len(holes):
            offset = holes[found][1]
            spare = self._remove_hole(offset) - size
            if spare:
                self._add_hole(offset + size, spare)
        elif self.top + size <= self.capacity:
            offset, self.top = self.top, self.top + size
        else:
            return None
        self.in_use += size
        return offset

    def take_last(self, nbytes: int) -> int | None:
        """As `take`, but at the very end if that is free, so that what is left stays in one piece."""
        size, end = aligned(nbytes), self.capacity // ALIGNMENT * ALIGNMENT
        if self.top >= end - size:
            return self.take(nbytes)
        self._add_hole(self.top, end - size - self.top)
        self.top, self.in_use = end, self.in_use + size
        return end - size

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
        insort(self._low if offset < self._line else self._high, (size, offset))
        self._size_at[offset] = size
        self._start_before[offset + size] = offset

    def _remove_hole(self, offset: int) -> int:
        size = self._size_at.pop(offset)
        del self._start_before[offset + size]
        holes = self._low if offset < self._line else self._high
        del holes[bisect_left(holes, (size, offset))]
        return size
