"""Samples by their *shape*: their kind and its schema, which has their fields' sizes and their attributes.

A batch has one schema for each kind. So where members, ranks or steps differ in theirs, a stager may hold
many batches' worth of samples and not one batch, and a blind draw finds few that fit.
"""

from collections import Counter
from collections.abc import Iterator

from headrace.stager.samples.blocks import StoredBlock

Shape = tuple[str, bytes]


class ShapeIndex:
    def __init__(self) -> None:
        self._blocks: dict[Shape, Counter[StoredBlock]] = {}  # with their samples, never 0
        self.samples: Counter[Shape] = Counter()  # their sums. The shape whose turn is next comes first.

    def note(self, block: StoredBlock, more: int) -> None:
        """So many of the block's samples have come or, if negative, gone."""
        if (blocks := self._blocks.get(shape := block.shape)) is None:
            blocks = self._blocks[shape] = Counter()
        blocks[block] += more
        self.samples[shape] += more
        if not blocks[block]:
            del blocks[block]
        if not blocks:
            del self._blocks[shape], self.samples[shape]

    def forget(self, block: StoredBlock) -> None:
        if blocks := self._blocks.get(block.shape):
            self.note(block, -blocks[block])

    def end_turn(self, schemas: dict[str, bytes]) -> None:
        for shape in schemas.items():
            if shape in self.samples:
                self.samples[shape] = self.samples.pop(shape)

    def count(self, schemas: dict[str, bytes]) -> int:
        return sum(self.samples[shape] for shape in schemas.items())

    def ends(self, shape: Shape) -> tuple[StoredBlock, StoredBlock]:
        """The first and the last block that came, of a shape that is here."""
        return next(iter(self._blocks[shape])), next(reversed(self._blocks[shape]))

    def fitting(self, schemas: dict[str, bytes]) -> Iterator[StoredBlock]:
        """The blocks of just these shapes."""
        for shape in schemas.items():
            yield from self._blocks.get(shape, ())

    def forms(self) -> Iterator[tuple[Shape, dict[str, bytes]]]:
        """Each shape in its turn, with the schemas of the largest batch that it could be in."""
        fullest = dict(shape for shape, _ in reversed(self.samples.most_common()))
        return ((shape, fullest | dict([shape])) for shape in list(self.samples))
