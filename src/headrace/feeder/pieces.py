"""The geometry of samples that span ranks: which parts of which tiles a box has, and reading those.

Tiles lie on a lattice, so a box cuts them in only a few ways, however many there are. Each way is a *piece*,
and costs a few calls. A large piece is split into slabs, so that a feeder is never silent for long.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import product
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
    shift: tuple[int, ...] = ()  # by which the box was moved to get there, round the periodic axes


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


def pieces_of(recipe: Recipe, box: Box, corners: Indices) -> Iterator[TilePiece]:
    """Each has at most a slab of the box."""
    cut, most_cells = recipe.cut, max(1, SLAB_BYTES // recipe.cell_bytes)
    ways = [_ways(cut, box, axis, corners[:, axis].copy()) for axis in range(cut.axes)]
    for rows, chosen in _combined(ways, np.arange(len(corners)), ()) if all(ways) else ():
        at, extent, shift = zip(*chosen, strict=True)
        for slab_at, slab in _slabs(at, extent, cut.coarsen, most_cells):
            each = max(1, most_cells // math.prod(slab))
            for first in range(0, len(rows), each):
                yield TilePiece(rows[first : first + each], slab_at, slab, shift)


_Way = tuple[int, int, int]  # along one axis: at, extent and shift


def _ways(cut: Cut, box: Box, axis: int, corners: Indices) -> list[tuple[_Way, Array | None]]:
    """Each with the tiles that the box cuts in that way, or None for all."""
    lo, hi = box[1 + axis], box[1 + axis] + box[1 + cut.axes + axis]
    whole, halo, length = cut.domain[axis], cut.halo[axis], cut.padded_tile[axis]
    if not cut.periodic[axis]:  # a box at a wall stands for the cells beyond it too
        lo, hi = lo - halo * (lo == 0), hi + halo * (hi == whole)
    ways: list[tuple[_Way, Array | None]] = []
    least, most = int(corners.min()) - halo, int(corners.max()) - halo
    for shift in (0, -whole, whole) if cut.periodic[axis] and halo else (0,):
        start, stop = lo + shift, hi + shift
        if stop <= least or start >= most + length:
            continue
        if least == most:
            at = max(0, start - least)
            ways.append(((at, min(length, stop - least) - at, shift), None))
            continue
        is_inside = (corners >= start + halo) & (corners <= stop + halo - length)
        ways.append(((0, length, shift), is_inside))
        is_cut = (corners < stop + halo) & (corners > start + halo - length) & ~is_inside
        for corner in np.unique(corners[is_cut]).tolist():
            at = max(0, start + halo - corner)
            ways.append(((at, min(length, stop + halo - corner) - at, shift), corners == corner))
    return ways


def _combined(
    ways: list[list[tuple[_Way, Array | None]]], rows: Indices, chosen: tuple[_Way, ...]
) -> Iterator[tuple[Indices, tuple[_Way, ...]]]:
    if len(chosen) == len(ways):
        yield rows, chosen
        return
    for way, is_so in ways[len(chosen)]:
        if len(its := rows if is_so is None else rows.compress(is_so.take(rows) if chosen else is_so)):
            yield from _combined(ways, its, (*chosen, way))


def _slabs(
    at: tuple[int, ...], extent: tuple[int, ...], unit: int, most_cells: int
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


class PieceReader:
    """Reads the same part of any tiles out of a box. What lies beyond the box is right only at a wall."""

    def __init__(self, recipe: Recipe, arrays: Arrays, box: Box, piece: TilePiece) -> None:
        self._recipe, cut = recipe, recipe.cut
        # A TileReader takes no negative corner, so all are moved up by a tile's length, and read from before.
        self._moved_by = np.subtract(piece.at, cut.halo) - split(box)[0] - piece.shift + cut.padded_tile
        # Only a wall's halo needs the outermost cell. To wrap round is far quicker, since rows stay whole.
        axes = [
            TileAxis(size, -back, -1 if halo and not periodic else 0)
            for size, back, halo, periodic in zip(
                piece.extent, cut.padded_tile, cut.halo, cut.periodic, strict=True
            )
        ]
        inner = tuple(slice(g, size - g) for g, size in zip(cut.ghosts, arrays.sizes, strict=True))
        self._readers: list[TileReader] = []
        for array, data in arrays.fields:
            skipped = sum(g * stride for g, stride in zip(cut.ghosts, array.strides, strict=False))
            self._readers.append(TileReader(array[inner], data[skipped:], axes, cut.order(array.ndim)))

    def take(self, corners: Indices) -> list[Array]:
        """For each field, these tiles' pieces."""
        cut, moved = self._recipe.cut, np.maximum(0, corners + self._moved_by)  # 0 is all before the box
        taken = [reader.take(moved) for reader in self._readers]
        if cut.coarsen == 1:
            return taken
        typed = (cells.view(field.dtype) for cells, field in zip(taken, self._recipe.fields, strict=True))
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
