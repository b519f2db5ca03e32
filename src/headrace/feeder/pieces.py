"""The geometry of samples that span ranks: which parts of which tiles a box has, and reading those.

A *part* is what one box has of one tile, and NumPy finds those of many boxes and tiles at once. Tiles lie on
a lattice, so a box cuts them in only a few ways. The parts of one way are a *piece*, which travels as one
array. A large part is split into slabs, so that a feeder is never silent for long.

With small boxes the time goes on calls, not on cells. So what follows from a shape alone is remembered.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np

from headrace.core.census import signature, signatures, unpack_rows
from headrace.core.columns import Array, Indices, as_raw
from headrace.core.messages.pieces import Box, LentPiece
from headrace.core.native.tiles import TileAxis, TileReader
from headrace.feeder.cutter import Arrays
from headrace.feeder.slabs import SLAB_BYTES
from headrace.ring.declaration import Cut, Recipe

PAIRS_AT_ONCE = 1 << 12  # of a box and a tile, unless there are more tiles
MOST_REMEMBERED_PAIRS = 64  # among more, the calls cost little beside the work


class TilePiece(NamedTuple):
    """The same part of several tiles. Lengths count the simulation's cells."""

    rows: Indices  # which tiles, ascending
    at: tuple[int, ...]  # within a tile and its halo
    extent: tuple[int, ...]


class TileParts(NamedTuple):
    """What some boxes have of some tiles. A column is a part, and in the last three a row is an axis."""

    rows: Indices  # which tile
    boxes: Indices  # which box
    at: Indices  # as in TilePiece
    extent: Indices
    corners: Indices  # for the box's readers: see `box_readers`


class FieldForm(NamedTuple):
    """One field of one tile's piece, with its axes as the user put them."""

    shape: tuple[int, ...]
    dtype: np.dtype[np.generic]  # as raw bytes
    place: tuple[slice, ...]  # in the tile


class PieceForm(NamedTuple):
    fields: list[FieldForm]
    cells: int  # of the simulation's
    signature: int  # see core/census.py


def touching(cut: Cut, boxes: Indices, first: Indices, lengths: Sequence[int]) -> Array:
    """Whether boxes, as rows, have cells of regions that begin at `first`. One of the two is a single row."""
    found = np.ones(1, bool)
    for axis, (length, whole, periodic) in enumerate(zip(lengths, cut.domain, cut.periodic, strict=True)):
        ahead, size = boxes[..., 1 + axis] - first[..., axis], boxes[..., 1 + cut.axes + axis]
        if periodic:
            found = found & ((ahead % whole < length) | (-ahead % whole < size))
        else:
            found = found & (ahead < length) & (-ahead < size)
    return found


def boxes_at_once(tiles: int) -> int:
    return max(1, PAIRS_AT_ONCE // tiles)


class Overlay:
    """Some boxes, held against some tiles. It may be shared, so nothing in it is to be changed."""

    def __init__(self, recipe: Recipe, boxes: Indices, corners: Indices) -> None:
        self._recipe, self._count, self._tiles = recipe, len(boxes), len(corners)
        self.parts = _parts_of(recipe, boxes, corners)

    @cached_property
    def sums(self) -> tuple[list[int], Indices, Array]:
        """Each box's number of parts, and each part's cells and signature."""
        _, boxes, at, extent, _ = self.parts
        return np.bincount(boxes, minlength=self._count).tolist(), extent.prod(0), signatures(at, extent)

    @cached_property
    def cells_by_tile(self) -> Array:
        """A cell that several boxes have counts once for each."""
        return np.bincount(self.parts.rows, self.sums[1], self._tiles)

    @cached_property
    def to_lend(self) -> list[list[tuple[LentPiece, Indices]]]:
        """Each box's pieces, with their parts' corners."""
        by_box: list[list[tuple[LentPiece, Indices]]] = [[] for _ in range(self._count)]
        for number, (rows, at, extent), corners in pieces_of(self._recipe, self.parts):
            by_box[number].append((LentPiece(rows.astype("<i8").tobytes(), at, extent), corners))
        return by_box


def overlay(recipe: Recipe, boxes: Sequence[Box], corners: Indices) -> Overlay:
    """Away from the domain's ends it depends only on how they lie to each other, which mostly repeats."""
    table, cut = np.array(boxes, "<i8"), recipe.cut
    if len(boxes) * len(corners) > MOST_REMEMBERED_PAIRS:
        return Overlay(recipe, table, corners)
    origins, sizes = table[:, 1 : 1 + cut.axes], table[:, 1 + cut.axes :]
    shift = np.concatenate([origins, corners]).min(0) - 1
    shift *= (shift > 0) & ((origins + sizes).max(0) < cut.domain)
    origins -= shift
    table[:, 0] = 0  # their ranks
    return _remembered(recipe, table.tobytes(), (corners - shift).astype("<i8").tobytes(), SLAB_BYTES)


@lru_cache(maxsize=128)
def _remembered(recipe: Recipe, boxes: bytes, corners: bytes, _slab_bytes: int) -> Overlay:
    axes = recipe.cut.axes
    return Overlay(recipe, unpack_rows(boxes, 1 + 2 * axes), unpack_rows(corners, axes))


def _parts_of(recipe: Recipe, boxes: Indices, corners: Indices) -> TileParts:
    """Each has at most a slab of its box. `boxes` and `corners` are rows."""
    cut, padded = recipe.cut, recipe.cut.padded_tile
    origins, firsts = boxes.T[1 : 1 + cut.axes], corners.T - np.array(cut.halo)[:, None]
    starts, stops = origins.copy(), origins + boxes.T[1 + cut.axes :]
    numbers = rows = np.empty(0, np.int64)
    for axis, (whole, halo, length) in enumerate(zip(cut.domain, cut.halo, padded, strict=True)):
        start, stop, first = starts[axis], stops[axis], firsts[axis]
        if halo and not cut.periodic[axis]:  # a box at a wall stands for the cells beyond it too
            start[start == 0], stop[stop == whole] = -halo, whole + halo
        first = first + np.array((0, whole, -whole) if cut.periodic[axis] and halo else (0,))[:, None]
        if axis:  # only the pairs that have met so far
            shifts, kept = ((first < stop.take(numbers)) & (first + length > start.take(numbers))).nonzero()
            rows, numbers = rows.take(kept), numbers.take(kept)
        else:
            start, stop = start[:, None, None], stop[:, None, None]
            numbers, shifts, kept = ((first < stop) & (first + length > start)).nonzero()
            rows = kept
        firsts = firsts.take(kept, 1)
        firsts[axis] = first[shifts, kept]
    lengths, at = np.array(padded)[:, None], np.maximum(0, starts.take(numbers, 1) - firsts)
    extent = np.minimum(lengths, stops.take(numbers, 1) - firsts) - at
    parts = TileParts(rows, numbers, at, extent, firsts - origins.take(numbers, 1) + at + lengths)
    most_cells = max(1, SLAB_BYTES // recipe.cell_bytes)
    is_small = math.prod(padded) <= most_cells or not len(rows) or extent.prod(0).max() <= most_cells
    return parts if is_small else _in_slabs(parts, cut.coarsen, most_cells)


def _in_slabs(parts: TileParts, unit: int, most_cells: int) -> TileParts:
    slabs = [
        (row, box, slab_at, slab, [c + s - a for c, s, a in zip(corner, slab_at, at, strict=True)])
        for row, box, at, extent, corner in zip(*(each.T.tolist() for each in parts), strict=True)
        for slab_at, slab in _slabs(at, extent, unit, most_cells)
    ]
    return TileParts(*(np.array(each).T for each in zip(*slabs, strict=True)))


def pieces_of(recipe: Recipe, parts: TileParts) -> Iterator[tuple[int, TilePiece, Indices]]:
    """Box by box. Each has at most a slab, and comes with its box's number and its parts' corners as rows."""
    axes, most_cells = recipe.cut.axes, SLAB_BYTES // recipe.cell_bytes
    ways = np.concatenate([parts.rows[None], parts.at, parts.extent, parts.boxes[None]])
    ways = ways.take(order := np.lexsort(ways), 1)
    rows, corners = ways[0], parts.corners.T.take(order, 0)
    firsts = [0, *((ways[1:, 1:] != ways[1:, :-1]).any(0).nonzero()[0] + 1).tolist()][: len(order)]
    for (lo, hi), way in zip(pairwise([*firsts, len(order)]), ways[1:, firsts].T.tolist(), strict=True):
        at, extent = tuple(way[:axes]), tuple(way[axes:-1])
        each = most_cells // math.prod(extent) or 1
        for first in range(lo, hi, each):
            its = slice(first, min(hi, first + each))
            yield way[-1], TilePiece(rows[its], at, extent), corners[its]


def _slabs(
    at: Sequence[int], extent: Sequence[int], unit: int, most_cells: int
) -> Iterator[tuple[tuple[int, ...], tuple[int, ...]]]:
    """Halving the longest axis keeps a transposition within the cache. Lengths stay multiples of `unit`."""
    slab = list(extent)
    while math.prod(slab) > most_cells and (longest := max(slab)) > unit:
        slab[slab.index(longest)] = -(-longest // (2 * unit)) * unit
    for offsets in product(*(range(0, whole, size) for whole, size in zip(extent, slab, strict=True))):
        sizes = (min(size, whole - done) for size, whole, done in zip(slab, extent, offsets, strict=True))
        yield tuple(a + done for a, done in zip(at, offsets, strict=True)), tuple(sizes)


@lru_cache(maxsize=1024)
def form_of(recipe: Recipe, at: tuple[int, ...], extent: tuple[int, ...]) -> PieceForm:
    """Of a piece. Raises ValueError if it leaves its tile."""
    cut, unit = recipe.cut, recipe.cut.coarsen
    if any(a + n > most for a, n, most in zip(at, extent, cut.padded_tile, strict=True)):
        raise ValueError("a piece leaves its tile")
    cells = [slice(a // unit, (a + n) // unit) for a, n in zip(at, extent, strict=True)]
    fields = [
        FieldForm(
            cut.as_put((*(size // unit for size in extent), *field.shape)),
            as_raw(np.empty(0, field.dtype)).dtype,
            cut.as_put((*cells, *(slice(None) for _ in field.shape))),
        )
        for field in recipe.fields
    ]
    return PieceForm(fields, math.prod(extent), signature(at, extent))


def box_readers(recipe: Recipe, arrays: Arrays, extent: tuple[int, ...]) -> list[TileReader]:
    """For each field. Beyond the box, which is then at a wall, its edge repeats.

    They take no negative corner, so a corner is the first cell's place in the box, plus a tile's length.
    """
    readers = []
    for array, data in arrays.fields:
        inner, skipped, axes, order = _reading(recipe.cut, array.shape, array.strides, extent)
        readers.append(TileReader(array[inner], data[skipped:], axes, order))
    return readers


@lru_cache(maxsize=1024)
def _reading(
    cut: Cut, sizes: tuple[int, ...], strides: tuple[int, ...], extent: tuple[int, ...]
) -> tuple[tuple[slice, ...], int, tuple[TileAxis, ...], tuple[int, ...]]:
    """An array's own cells, the bytes before those, and its reader's axes and their order."""
    return (
        tuple(slice(g, size - g) for g, size in zip(cut.ghosts, sizes, strict=False)),
        sum(g * stride for g, stride in zip(cut.ghosts, strides, strict=False)),
        tuple(TileAxis(size, -back) for size, back in zip(extent, cut.padded_tile, strict=True)),
        cut.order(len(sizes)),
    )


def read_piece(recipe: Recipe, readers: list[TileReader], corners: Indices) -> list[Array]:
    """For each field, these parts. The readers have their extent."""
    cut, taken = recipe.cut, [reader.take(corners) for reader in readers]
    if cut.coarsen == 1:
        return taken
    typed = (cells.view(field.dtype) for cells, field in zip(taken, recipe.fields, strict=True))
    return [_coarsened(cut, cells).view(raw.dtype) for cells, raw in zip(typed, taken, strict=True)]


def _coarsened(cut: Cut, cells: Array) -> Array:
    """Sums in double precision along each cut axis in turn. No seam runs through a cube, or alters that."""
    total, wide = cells, np.result_type(cells.dtype, np.float64)
    with np.errstate(all="ignore"):
        for place in cut.order(cells.ndim - 1)[: cut.axes]:
            before = (slice(None),) * (1 + place)
            first, *others = (total[*before, offset :: cut.coarsen] for offset in range(cut.coarsen))
            total = first.astype(wide)
            for other in others:
                total += other
        mean: Array = (total / cut.coarsen**cut.axes).astype(cells.dtype)
    return mean
