"""Samples by their *shape*: their kind and its schema, which has their fields' sizes and their attributes.

A batch has one schema for each kind. So where members, ranks or steps differ in theirs, a stager may hold
many batches' worth of samples and not one batch, and a blind draw finds few that fit.
"""

from collections import Counter
from collections.abc import Iterator

from headrace.stager.samples.blocks import StoredBlock

Shape = tuple[str, bytes]

MOST_GATHERED_BATCHES = 256  # shapes that never come again would wait for ever, and their batches stay short
MEMORY_BATCHES = 16


class ShapeIndex:
    def __init__(self) -> None:
        self._blocks: dict[Shape, dict[StoredBlock, int]] = {}  # with their samples, never 0
        self.samples: Counter[Shape] = Counter()  # their sums. The shape whose turn is next comes first.

    def note(self, block: StoredBlock, more: int) -> None:
        """So many of the block's samples have come or, if negative, gone."""
        if (blocks := self._blocks.get(shape := block.shape)) is None:
            blocks = self._blocks[shape] = {}
        self.samples[shape] += more
        if samples := blocks.get(block, 0) + more:
            blocks[block] = samples
        else:
            blocks.pop(block, None)
        if not blocks:
            del self._blocks[shape], self.samples[shape]

    def forget(self, block: StoredBlock) -> None:
        if (blocks := self._blocks.get(block.shape)) and block in blocks:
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


class Gathering:
    """How many unseen samples must wait before batches can be whole: a batch's worth for each further shape.

    Those are no backlog. If they counted as one, short batches would pass for the trainers' pace, and the
    stock would be cut to that pace, which makes batches shorter still. It takes the whole of a batch, since
    replays of other shapes get batches of their own.
    """

    def __init__(self, unseen: ShapeIndex) -> None:
        self._unseen = unseen
        self._places = self._fresh = 0.0  # of a batch: its size, and the fresh samples that it usually has

    def note_batch(self, places: int, fresh: int) -> None:
        if fresh:
            self._places, self._fresh = places, self._fresh + (fresh - self._fresh) / MEMORY_BATCHES

    def count(self) -> float:
        if len(shapes := self._unseen.samples) < 2:
            return 0.0
        further = len(shapes) - len(dict(shapes.keys()))
        return min(further * self._places, MOST_GATHERED_BATCHES * self._fresh)
