"""Pastes pieces together into the columns of a block, as the block is sent.

What lies in boxes on this node is read straight into its place, by one native call for each field. So each
cell is copied once, as in plain cutting. Pieces that were borrowed, or are coarsened, cost a few calls each.
"""

import math
from collections.abc import Generator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

import numpy as np

from headrace.core.columns import Array, Bytes, Indices
from headrace.core.native.tiles import TileReader, can_paste, paste
from headrace.feeder.cutter import Arrays
from headrace.feeder.pieces import (
    PieceForm,
    TileParts,
    TilePiece,
    box_readers,
    form_of,
    pieces_of,
    read_piece,
)
from headrace.feeder.slabs import SLAB_BYTES, interleave, resident
from headrace.ring.declaration import Recipe

PASTES_AT_ONCE = 256


class LocalBox(NamedTuple):
    """A box on this node."""

    recipe: Recipe  # its own, whose ghosts may differ
    arrays: Arrays


@dataclass(slots=True)
class TilePatch:
    """A piece, and where its cells are: in arrays that a lender sent, or in a box on this node."""

    piece: TilePiece
    form: PieceForm
    sent: list[Array] = field(default_factory=list)  # by field
    local: tuple[LocalBox, Indices] | None = None  # with its parts' corners
    readers: tuple[object, list[TileReader]] = (None, [])  # after the box's fields: see `Arrays.move_to`

    def take(self, first: int, stop: int) -> list[Array]:
        """A range of the piece's rows."""
        if self.local is None:
            return [cells[first:stop] for cells in self.sent]
        (recipe, arrays), corners = self.local
        if self.readers[0] is not arrays.fields:
            self.readers = arrays.fields, box_readers(recipe, arrays, self.piece.extent)
        return read_piece(recipe, self.readers[1], corners[first:stop])


class PastedBoxes:
    """The parts of some boxes on this node, in the order of the tiles."""

    def __init__(self, recipe: Recipe, boxes: list[LocalBox], parts: list[TileParts]) -> None:
        self._boxes = boxes
        tables = [np.concatenate([each.rows[None], each.boxes[None], *each[2:]]) for each in parts]
        table = np.concatenate(tables, 1) if len(tables) > 1 else tables[0]
        order = np.lexsort(table[1::-1])
        self._rows, self._parts = table[0].take(order), table.T.take(order, 0)
        self._is_large = math.prod(recipe.cut.padded_tile) * recipe.cell_bytes > SLAB_BYTES
        self._fields: list[object] = [None] * len(boxes)  # that the sources are of: see `Arrays.move_to`
        self._sources: list[list[Any]] = [[None] * len(boxes) for _ in recipe.fields]

    def paste(self, lo: int, hi: int, tiles: list[Array]) -> Generator[None, None, None]:
        start, stop = self._rows.searchsorted((lo, hi)).tolist()
        for first in range(start, stop) if self._is_large else (start,):
            parts = self._parts[first : first + 1 if self._is_large else stop]
            for number in parts[:, 1].tolist() if len(parts) < len(self._boxes) else range(len(self._boxes)):
                if self._boxes[number].arrays.fields is not self._fields[number]:
                    self._find_sources(number)
            for sources, into in zip(self._sources, tiles, strict=True):
                paste(sources, parts, into, lo)
            if self._is_large:
                yield

    def _find_sources(self, number: int) -> None:
        recipe, arrays = self._boxes[number]
        self._fields[number] = arrays.fields
        for sources, reader in zip(
            self._sources, box_readers(recipe, arrays, recipe.cut.padded_tile), strict=True
        ):
            sources[number] = reader.source


class JoinedState:
    """One step of a put's tiles."""

    def __init__(
        self, recipe: Recipe, boxes: list[LocalBox], parts: list[TileParts], patches: list[TilePatch]
    ) -> None:
        """`parts` are those of the `boxes`."""
        self._recipe, cut = recipe, recipe.cut
        self._forms = form_of(recipe, (0,) * cut.axes, cut.padded_tile).fields
        self._pasted = (
            PastedBoxes(recipe, boxes, parts) if boxes and cut.coarsen == 1 and can_paste() else None
        )
        self._patches = patches = patches + [
            TilePatch(piece, form_of(recipe, piece.at, piece.extent), local=(boxes[number], corners))
            for each in (() if self._pasted else parts)
            for number, piece, corners in pieces_of(recipe, each)
        ]
        if patches:  # each row of each, in the order of the tiles, so that a block looks only at its own
            rows = np.concatenate([patch.piece.rows for patch in patches])
            counts, order = np.array([len(patch.piece.rows) for patch in patches]), rows.argsort()
            self._rows = rows[order]
            self._numbers = np.arange(len(patches)).repeat(counts)[order]
            self._within = order - (counts.cumsum() - counts)[self._numbers]

    def cut(self, lo: int, hi: int) -> Generator[None, None, list[Array]]:
        """For each field, these tiles."""
        tiles = []
        for of_one, dtype, _ in self._forms:
            shape = hi - lo, *of_one
            is_large = math.prod(shape) * dtype.itemsize > SLAB_BYTES
            tiles.append((yield from resident(shape, dtype)) if is_large else np.empty(shape, dtype))
        if self._pasted:
            yield from self._pasted.paste(lo, hi, tiles)
        if self._patches:
            yield from self._patch(lo, hi, tiles)
        return tiles

    def _patch(self, lo: int, hi: int, tiles: list[Array]) -> Generator[None, None, None]:
        cube_cells, work_bytes = self._recipe.cut.cube_cells, 0
        start, stop = self._rows.searchsorted((lo, hi)).tolist()
        numbers, within = self._numbers[start:stop].tolist(), self._within[start:stop].tolist()
        firsts = dict(zip(numbers[::-1], within[::-1], strict=True))
        for number, last in dict(zip(numbers, within, strict=True)).items():
            patch, first = self._patches[number], firsts[number]
            rows: Any = patch.piece.rows[slice(first, last + 1) if last > first else first] - lo
            for into, form, cells in zip(tiles, patch.form.fields, patch.take(first, last + 1), strict=True):
                into[(rows, *form.place)] = cells
                work_bytes += cells.nbytes * cube_cells + SLAB_BYTES // PASTES_AT_ONCE
            if work_bytes > SLAB_BYTES:
                work_bytes = 0
                yield


class TileJoiner:
    """Stands in for a `Cutter`. Its rows are the put's priorities from `first`."""

    def __init__(
        self,
        recipe: Recipe,
        first: int,
        corners: Indices,
        states: list[JoinedState],
        scalars: list[bytes],
    ) -> None:
        """`states` and `scalars` are by step."""
        self._first, self._corners, self._states = first, corners, states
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
