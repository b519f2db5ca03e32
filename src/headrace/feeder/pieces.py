"""The geometry of samples that span ranks: which parts of which tiles a box has, and reading those.

A *part* is what one box has of one tile, and NumPy finds all of a box's at once. Tiles lie on a lattice, so a
box cuts them in only a few ways. The parts of one way are a *piece*, which travels as one array. A large part
is split into slabs, so that a feeder is never silent for long.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np

from headrace.core.census import split
from headrace.core.columns import Array, Field, Indices
from headrace.core.messages.pieces import Box
from headrace.core.native.tiles import TileAxis, TileReader
from headrace.feeder.cutter import Arrays
from headrace.feeder.slabs import SLAB_BYTES
from headrace.ring.declaration import Cut, Recipe


class TilePiece(NamedTuple):
    """The same part of several tiles. Lengths count the simulation's cells."""

    rows: Indices  # which tiles, ascending
    at: tuple[int, ...]  # within a tile and its halo
    extent: tuple[int, ...]


class TileParts(NamedTuple):
    """What one box has of some tiles. A column is a part, and in the last three a row is an axis."""

    rows: Indices  # which tile
    at: Indices  # as in TilePiece
    extent: Indices
    corners: Indices  # for the box's readers: see `box_readers`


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


def parts_of(recipe: Recipe, box: Box, corners: Indices) -> TileParts:
    """Each has at most a slab of the box."""
    cut, (origin, sizes) = recipe.cut, split(box)
    rows, firsts = np.arange(len(corners)), corners.T - np.array(cut.halo)[:, None]
    spans = []
    for axis, (lo, size, whole, halo, length) in enumerate(
        zip(origin, sizes, cut.domain, cut.halo, cut.padded_tile, strict=True)
    ):
        start, stop = 0, size  # counted from the box's origin, as `firsts` now come to be
        if not cut.periodic[axis]:  # a box at a wall stands for the cells beyond it too
            start, stop = -halo * (lo == 0), size + halo * (lo + size == whole)
        spans.append((start, stop))
        shifts = (lo, lo - whole, lo + whole) if cut.periodic[axis] and halo else (lo,)
        ahead = firsts[axis] - np.array(shifts)[:, None]
        found = np.flatnonzero((ahead < stop) & (ahead > start - length))
        kept = found % max(1, len(rows)) if len(shifts) > 1 else found
        rows, firsts = rows.take(kept), firsts.take(kept, 1)
        firsts[axis] = ahead.take(found)
    (starts, stops), lengths = np.array(spans).T[..., None], np.array(cut.padded_tile)[:, None]
    at = np.maximum(0, starts - firsts)
    parts = TileParts(rows, at, np.minimum(lengths, stops - firsts) - at, firsts + at + lengths)
    most_cells = max(1, SLAB_BYTES // recipe.cell_bytes)
    is_small = (
        math.prod(cut.padded_tile) <= most_cells or not len(rows) or parts.extent.prod(0).max() <= most_cells
    )
    return parts if is_small else _in_slabs(parts, cut.coarsen, most_cells)


def _in_slabs(parts: TileParts, unit: int, most_cells: int) -> TileParts:
    slabs = [
        (row, slab_at, slab, [c + s - a for c, s, a in zip(corner, slab_at, at, strict=True)])
        for row, at, extent, corner in zip(*(each.T.tolist() for each in parts), strict=True)
        for slab_at, slab in _slabs(at, extent, unit, most_cells)
    ]
    return TileParts(*(np.array(each).T for each in zip(*slabs, strict=True)))


def pieces_of(recipe: Recipe, parts: TileParts) -> Iterator[tuple[TilePiece, Indices]]:
    """Each has at most a slab, and comes with its parts' corners, as rows."""
    ways = np.vstack([parts.rows, parts.at, parts.extent])
    ways = ways.take(order := np.lexsort(ways), 1)
    corners, firsts = (
        parts.corners.T.take(order, 0),
        np.flatnonzero((ways[1:, 1:] != ways[1:, :-1]).any(0)) + 1,
    )
    for lo, hi in pairwise([0, *firsts.tolist(), len(order)]) if len(order) else ():
        at, extent = map(tuple, ways[1:, lo].reshape(2, -1).tolist())
        each = max(1, SLAB_BYTES // recipe.cell_bytes // math.prod(extent))
        for first in range(lo, hi, each):
            its = slice(first, min(hi, first + each))
            yield TilePiece(ways[0, its], at, extent), corners[its]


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


def shape_of(cut: Cut, field: Field, extent: Sequence[int]) -> tuple[int, ...]:
    """Of one tile's piece, with its axes as the user put them."""
    return cut.as_put((*(size // cut.coarsen for size in extent), *field.shape))


def box_readers(recipe: Recipe, arrays: Arrays, extent: Sequence[int]) -> list[TileReader]:
    """For each field. Beyond the box, which is then at a wall, its edge repeats.

    They take no negative corner, so a corner is the first cell's place in the box, plus a tile's length.
    """
    cut, readers = recipe.cut, []
    axes = [TileAxis(size, -back) for size, back in zip(extent, cut.padded_tile, strict=True)]
    inner = tuple(slice(g, size - g) for g, size in zip(cut.ghosts, arrays.sizes, strict=True))
    for array, data in arrays.fields:
        skipped = sum(g * stride for g, stride in zip(cut.ghosts, array.strides, strict=False))
        readers.append(TileReader(array[inner], data[skipped:], axes, cut.order(array.ndim)))
    return readers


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
