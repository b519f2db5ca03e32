"""Finds saved samples that look like the run's present ones, and mean something else.

Pairs that are one step apart have the fields and shapes of pairs that are five apart, so no script could
tell them from each other. The present meaning is that of the fresh samples, or else that of the latest save.
"""

from collections.abc import Iterable

from headrace.core.columns import checksum, without_meaning

Shape = tuple[str, bytes]  # a kind and a schema
MOST_LOOKS = 4096  # of fresh samples, since attributes may change with every step


class Meanings:
    def __init__(self) -> None:
        # Both are by what a script can see of a sample. They have the checksums of whole schemas.
        self._fresh: dict[int, set[int]] = {}
        self._saved: dict[int, tuple[int, set[int]]] = {}  # with the latest job that saved any

    def note_fresh(self, shapes: Iterable[Shape]) -> bool:
        """Returns whether that may have outdated some saved samples."""
        has_news = False
        for shape in shapes:
            look, whole = _look(shape), checksum(shape[1])
            has_news |= look in self._saved and whole not in self._fresh.get(look, ())
            if look in self._saved or len(self._fresh) < MOST_LOOKS:
                self._fresh.setdefault(look, set()).add(whole)
        return has_news

    def note_saved(self, shape: Shape, job: int) -> None:
        """Give the latest job's first."""
        latest, known = self._saved.setdefault(_look(shape), (job, set()))
        if job == latest:
            known.add(checksum(shape[1]))

    def is_outdated(self, shape: Shape) -> bool:
        """Never one that states no meaning, as none of format 6 does."""
        look, schema = _look(shape), shape[1]
        if look not in self._saved or without_meaning(schema) == schema:
            return False
        return checksum(schema) not in self._fresh.get(look, self._saved[look][1])


def _look(shape: Shape) -> int:
    return checksum(shape[0].encode(), without_meaning(shape[1]))
