"""Finds saved samples that look like the run's present ones, and mean something else.

Pairs that are one step apart have the fields and shapes of pairs that are five apart, so no script could
tell them from each other. The present meaning is that of the fresh samples, or else that of the latest save.
A pair is fresh only some steps after its put, and a new stager may get none. So feeders put it on record.
"""

from collections.abc import Iterable
from functools import lru_cache

import msgspec

from headrace.core.columns import checksum, with_meaning, without_meaning
from headrace.core.stored.eras import Meaning

Shape = tuple[str, bytes]  # a kind and a schema
MOST_LOOKS = 256  # of fresh samples, unless some were saved too. Attributes may change with every step.
MOST_COARSEN = 256  # that samples of format 8 are tried with


class Meanings:
    def __init__(self) -> None:
        # Both have schemas, by what a script can see of a sample.
        self._fresh: dict[int, list[bytes]] = {}
        self._saved: dict[int, tuple[int, list[bytes]]] = {}  # with the latest job that saved any
        self._recorded: dict[int, set[int]] = {}  # the same, with their checksums
        self._of_any_coarsen: set[Shape] = set()  # saved in format 8 or earlier, which does not say

    def note_recorded(self, meanings: Iterable[Meaning]) -> bool:
        """As `note_fresh`."""
        has_news = False
        for look, schema in meanings:
            has_news |= schema not in self._recorded.setdefault(look, set()) and look in self._saved
            self._recorded[look].add(schema)
        return has_news

    def is_recorded(self, shape: Shape) -> bool:
        return _look(shape) in self._recorded

    def note_fresh(self, shapes: Iterable[Shape]) -> bool:
        """Returns whether that says anything new of saved samples."""
        has_news = False
        for shape in shapes:
            look = _look(shape)
            is_noted = look in self._saved or look in self._fresh or len(self._fresh) < MOST_LOOKS
            if is_noted and shape[1] not in self._fresh.setdefault(look, []):
                self._fresh[look].append(shape[1])
                has_news |= look in self._saved
        return has_news

    def note_saved(self, shape: Shape, job: int, says_coarsen: bool = True) -> None:
        """Give the latest job's first."""
        if not says_coarsen:
            self._of_any_coarsen.add(shape)
        latest, known = self._saved.setdefault(_look(shape), (job, []))
        if job == latest and shape[1] not in known:
            known.append(shape[1])

    def present(self, shape: Shape) -> list[bytes]:
        """The schemas that samples like these have now, as far as they have been seen here."""
        look, own = meaning_of(shape)
        if look not in self._saved or own in self._recorded.get(look, ()):
            return [shape[1]]
        return self._fresh.get(look, [] if look in self._recorded else self._saved[look][1])

    def is_outdated(self, shape: Shape) -> bool:
        return self.as_present(shape) is None

    def as_present(self, shape: Shape) -> bytes | None:
        """The present schema that has its meaning, if there is one."""
        if shape[1] in (present := self.present(shape)):
            return shape[1]
        if shape not in self._of_any_coarsen:
            return None
        coarse = _with_each_coarsen(shape[1])
        known = (*self._recorded.get(_look(shape), ()), *map(checksum, present))
        return next((coarse[each] for each in known if each in coarse), None)


@lru_cache(maxsize=16)
def _with_each_coarsen(schema: bytes) -> dict[int, bytes]:
    """By their checksums, which are all that is on record of what ranks have put."""
    plain, meaning = without_meaning(schema), {}
    if plain != schema:
        meaning = msgspec.json.decode(schema)["meaning"]
    sizes = () if "coarsen" in meaning else range(2, MOST_COARSEN + 1)
    return {checksum(each): each for each in (with_meaning(plain, **meaning, coarsen=size) for size in sizes)}


def is_unstated(schema: bytes, load: float) -> bool:
    """Whether a saved sample's meaning is unknown. Format 6 saved neither that nor a load."""
    return not load and without_meaning(schema) == schema


@lru_cache(maxsize=1024)
def meaning_of(shape: Shape) -> Meaning:
    return _look(shape), checksum(shape[1])


def _look(shape: Shape) -> int:
    return checksum(shape[0].encode(), without_meaning(shape[1]))
