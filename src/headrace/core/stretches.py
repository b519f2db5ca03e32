"""`Stretches`: a set of a vector's elements, held as its few runs, so that the vector may have any length."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator


class Stretches:
    def __init__(self) -> None:
        self._edges: list[int] = []  # rising: where a run begins, where it ends, where the next begins...

    def add(self, lo: int, hi: int) -> None:
        if lo < hi:
            left, right = bisect_left(self._edges, lo), bisect_right(self._edges, hi)
            # An odd place is inside a run, or touches it, so that run's edge stays.
            self._edges[left:right] = [lo] * (1 - left % 2) + [hi] * (1 - right % 2)

    def covers(self, lo: int, hi: int) -> bool:
        place = bisect_right(self._edges, lo)
        return lo >= hi or (place % 2 == 1 and hi <= self._edges[place])

    @property
    def elements(self) -> int:
        return sum(self._edges[1::2]) - sum(self._edges[::2])

    def __iter__(self) -> Iterator[tuple[int, int]]:
        return zip(self._edges[::2], self._edges[1::2], strict=True)

    @staticmethod
    def common(sets: "list[Stretches]") -> "Stretches":
        """A new set, of the elements that all these have."""
        common, depth = Stretches(), 0
        changes = sorted(change for each in sets for lo, hi in each for change in ((lo, 1), (hi, -1)))
        for edge, change in changes:
            if len(sets) in (depth, depth + change):
                common._edges.append(edge)
            depth += change
        return common
