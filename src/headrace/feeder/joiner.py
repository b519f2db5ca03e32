"""Pastes pieces together into the columns of a block, as the block is sent.

Most of a small tile lies in one box. So all of a block's tiles are read from that box in one call, as if
it had no neighbours, and only the seams are then patched.
"""

import math
from collections.abc import Generator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from headrace.core.columns import Array, Bytes, Indices, as_raw
from headrace.core.messages.pieces import Box
from headrace.feeder.cutter import LARGE_BYTES, Arrays
from headrace.feeder.pieces import PieceReader, TilePiece, shape_of
from headrace.feeder.slabs import SLAB_BYTES, interleave, resident
from headrace.ring.declaration import Recipe

LEAST_MAIN_SHARE = 0.4  # of the tiles' cells, for a box to be read first
PASTES_AT_ONCE = 256


@dataclass(slots=True)
class TilePatch:
    """A piece, and where its cells are: in a box on this node, or in arrays that a lender sent."""

    piece: TilePiece
    box: Box
    recipe: Recipe | None = None  # the box's own, whose ghosts may differ
    arrays: Arrays | None = None
    sent: list[Array] = field(default_factory=list)  # by field
    reader: PieceReader | None = None
    places: list[tuple[slice, ...]] = field(default_factory=list)  # by field: where it goes in a tile

    def take(self, corners: Indices, first: int, stop: int) -> list[Array]:
        """A range of the piece's rows."""
        if self.recipe is None or self.arrays is None:
            return [cells[first:stop] for cells in self.sent]
        self.reader = self.reader or PieceReader(self.recipe, self.arrays, self.box, self.piece)
        return self.reader.take(corners.take(self.piece.rows[first:stop], 0))


class JoinedState:
    """One step of a put's tiles."""

    def __init__(self, recipe: Recipe, corners: Indices, patches: list[TilePatch]) -> None:
        self._recipe, self._corners, cut = recipe, corners, recipe.cut
        self._main: PieceReader | None = None
        if math.prod(cut.padded_tile) * recipe.cell_bytes <= LARGE_BYTES and cut.coarsen == 1:
            patches = self._choose_main(patches)
        self._patches = patches
        # Each row of each patch, in the order of the tiles, so that a block looks only at its own.
        rows = np.concatenate([np.empty(0, np.int64), *(patch.piece.rows for patch in patches)])
        counts, order = np.array([len(patch.piece.rows) for patch in patches], int), rows.argsort()
        self._rows = rows[order]
        self._numbers = np.repeat(np.arange(len(patches)), counts)[order]
        self._within = order - (counts.cumsum() - counts)[self._numbers]

    def _choose_main(self, patches: list[TilePatch]) -> list[TilePatch]:
        """Returns the patches that are left."""
        cut, cells = self._recipe.cut, dict[Box, int]()
        for patch in patches:
            if patch.arrays and not any(patch.piece.shift):
                more = len(patch.piece.rows) * math.prod(patch.piece.extent)
                cells[patch.box] = cells.get(patch.box, 0) + more
        box = max(cells, key=cells.__getitem__, default=())
        if cells.get(box, 0) < LEAST_MAIN_SHARE * len(self._corners) * math.prod(cut.padded_tile):
            return patches
        main, zeros = next(patch for patch in patches if patch.box == box), (0,) * cut.axes
        assert main.recipe and main.arrays
        whole = TilePiece(main.piece.rows, zeros, cut.padded_tile, zeros)
        self._main = PieceReader(main.recipe, main.arrays, box, whole)
        return [patch for patch in patches if patch.box != box or any(patch.piece.shift)]

    def cut(self, lo: int, hi: int) -> Generator[None, None, list[Array]]:
        """For each field, these tiles."""
        cut, tiles = self._recipe.cut, []
        if self._main:
            tiles = self._main.take(self._corners[lo:hi])
        for each in () if self._main else self._recipe.fields:
            shape, dtype = (
                (hi - lo, *shape_of(cut, each, cut.padded_tile)),
                as_raw(np.empty(0, each.dtype)).dtype,
            )
            is_large = math.prod(shape) * dtype.itemsize > SLAB_BYTES
            tiles.append((yield from resident(shape, dtype)) if is_large else np.empty(shape, dtype))
        start, stop = self._rows.searchsorted((lo, hi)).tolist()
        numbers, within = self._numbers[start:stop].tolist(), self._within[start:stop].tolist()
        firsts = dict(zip(numbers[::-1], within[::-1], strict=True))
        work_bytes = 0
        for number, last in dict(zip(numbers, within, strict=True)).items():
            patch, first = self._patches[number], firsts[number]
            rows: Any = patch.piece.rows[slice(first, last + 1) if last > first else first] - lo
            patch.places = patch.places or self._places(patch.piece)
            taken = patch.take(self._corners, first, last + 1)
            for into, place, cells in zip(tiles, patch.places, taken, strict=True):
                into[(rows, *place)] = cells
                work_bytes += cells.nbytes * cut.coarsen**cut.axes + SLAB_BYTES // PASTES_AT_ONCE
            if work_bytes > SLAB_BYTES:
                work_bytes = 0
                yield
        return tiles

    def _places(self, piece: TilePiece) -> list[tuple[slice, ...]]:
        cut, unit = self._recipe.cut, self._recipe.cut.coarsen
        cells = [slice(at // unit, (at + n) // unit) for at, n in zip(piece.at, piece.extent, strict=True)]
        return [cut.as_put((*cells, *(slice(None) for _ in each.shape))) for each in self._recipe.fields]


class TileJoiner:
    """Stands in for a `Cutter`. Its rows are the put's priorities from `first`."""

    def __init__(
        self,
        recipe: Recipe,
        first: int,
        corners: Indices,
        patches: list[list[TilePatch]],
        scalars: list[bytes],
    ) -> None:
        """`patches` and `scalars` are by step."""
        self._first, self._corners = first, corners
        self._states = [JoinedState(recipe, corners, of_step) for of_step in patches]
        ends = list(accumulate((scalar.item_bytes for scalar in recipe.scalars), initial=0))
        self._scalars = [
            np.frombuffer(b"".join(of_step[start:end] for of_step in steps), np.uint8)
            for steps in (scalars[:1], scalars[1:])
            for start, end in pairwise(ends)
            if steps
        ]

    def cut(self, lo: int, hi: int) -> Generator[None, None, list[Bytes]]:
        lo, hi, by_state = lo - self._first, hi - self._first, []
        for state in self._states:
            by_state.append((yield from state.cut(lo, hi)))
        columns = by_state[0]
        for of_each_target in zip(*by_state[1:], strict=True):
            columns += yield from interleave(of_each_target)
        columns += [*(np.tile(scalar, hi - lo) for scalar in self._scalars), self._corners[lo:hi]]
        return [np.ascontiguousarray(column).reshape(-1).view(np.uint8) for column in columns]
