"""Cuts whole arrays, where they lie in a ring, into the columns of a block.

Each block is cut as it is sent, so a sample that is dropped first is never cut, and the feeder holds no
second copy of a step. The work is a few indexing calls for each field, however many samples there are.
"""

import math
from itertools import islice

import numpy as np
from numpy.lib.stride_tricks import as_strided

from headrace.core.columns import LENGTH, Bytes
from headrace.core.tickets import Lottery
from headrace.producer.declaration import MAX_NUMBER, Cut, Recipe
from headrace.producer.gather import Array, Indices, as_raw


class Arrays:
    """One whole lot's data. Raises ValueError if it does not fit the recipe and the number of samples."""

    def __init__(self, recipe: Recipe, samples: int, data: Bytes) -> None:
        axes = recipe.cut.axes
        count = 2 * axes + sum(1 + axes + len(field.shape) for field in recipe.fields)
        words = iter(np.frombuffer(data, "<i8", count).tolist())
        self.sizes, self.origin = tuple(islice(words, axes)), tuple(islice(words, axes))
        self.grid = recipe.cut.grid(self.sizes)
        if min(self.grid) < 1 or math.prod(self.grid) != samples or max(map(abs, self.origin)) > MAX_NUMBER:
            raise ValueError("its sizes or its origin make no sense")
        self.fields: list[Array] = []
        for field in recipe.fields:
            shape = (*self.sizes, *field.shape)
            at, *strides = islice(words, 1 + len(shape))
            last = at + sum((size - 1) * stride for size, stride in zip(shape, strides, strict=True))
            if not field.item_bytes:
                self.fields.append(np.empty((*self.sizes, 0), np.uint8))
            elif min(at, *strides) < 0 or last + field.dtype.itemsize > len(data):
                raise ValueError("an array leaves its chunk")
            else:
                self.fields.append(as_raw(np.ndarray(shape, field.dtype, data, at, strides)))


class Cutter:
    """Stands in for a chunk's `Columns`."""

    def __init__(self, cut: Cut, lottery: Lottery, own: Arrays, target: Arrays | None = None) -> None:
        self._cut, self._lottery, self._own = cut, lottery, own
        self._fields = own.fields + (target.fields if target else [])

    def cut(self, lo: int, hi: int) -> list[Bytes]:
        """The columns of the samples with tickets lo..hi-1."""
        cut, own, indices = self._cut, self._own, self._lottery.indices(lo, hi)
        if cut.tile:
            corners = [
                np.minimum(place * tile, size - 2 * ghosts - tile)  # the last tile ends at the edge
                for place, tile, size, ghosts in zip(
                    np.unravel_index(indices, own.grid), cut.tile, own.sizes, cut.ghosts, strict=True
                )
            ]
            cells = [_cells(cut, axis, own.sizes[axis], corner) for axis, corner in enumerate(corners)]
            columns = [_tiles(array, cut, cells) for array in self._fields]
        elif cut.bunch:
            corners = [indices * cut.bunch]
            lengths = np.minimum(cut.bunch, own.sizes[0] - corners[0]).astype(LENGTH)
            columns = [lengths] * len(self._fields)
            columns += [_bunches(array, cut.bunch, indices) for array in self._fields]
        else:
            corners, columns = [indices], [array[indices] for array in self._fields]
        columns.append(np.stack(corners, axis=1) + own.origin)
        return [np.ascontiguousarray(column).reshape(-1).view(np.uint8) for column in columns]


def _cells(cut: Cut, axis: int, size: int, corners: Indices) -> Indices:
    """Along one axis, the cells that each tile reads, halo included: a row a tile."""
    ghosts, halo = cut.ghosts[axis], cut.halo[axis]
    cells: Indices = corners[:, None] + np.arange(ghosts - halo, ghosts + cut.tile[axis] + halo)
    if halo <= ghosts:
        return cells
    inside = np.minimum(np.maximum(cells, 0), size - 1)
    if not cut.periodic[axis]:
        return inside
    return np.where(cells == inside, cells, ghosts + (cells - ghosts) % (size - 2 * ghosts))


def _tiles(array: Array, cut: Cut, cells: list[Indices]) -> Array:
    """Along the axis that is densest in memory cells move in runs, but for a halo that may wrap."""
    axes, count = len(cells), len(cells[0])
    out = np.empty((count, *cut.window, *array.shape[axes:]), array.dtype)
    # Read in the memory's order, and let the assignment turn what is by then in the cache.
    order = sorted(range(axes), key=lambda axis: -array.strides[axis] if cut.window[axis] > 1 else -math.inf)
    source = array.transpose(*order, *range(axes, array.ndim))
    target = out.transpose(0, *(1 + axis for axis in order), *range(1 + axes, out.ndim))
    *outer, last = (
        cells[axis].reshape(count, *(1,) * place, -1, *(1,) * (axes - 1 - place))
        for place, axis in enumerate(order)
    )
    dense, before = order[-1], (slice(None),) * axes
    rim = max(0, cut.halo[dense] - cut.ghosts[dense])
    run = cut.window[dense] - 2 * rim
    runs = as_strided(
        source,
        (*source.shape[: axes - 1], source.shape[axes - 1] - run + 1, run, *source.shape[axes:]),
        (*source.strides[:axes], *source.strides[axes - 1 :]),
    )
    target[(*before, slice(rim, rim + run))] = runs[(*(index[..., 0] for index in outer), last[..., rim])]
    for side in (slice(rim), slice(rim + run, None)) if rim else ():
        target[(*before, side)] = source[(*outer, last[..., side])]
    return out


def _bunches(array: Array, bunch: int, indices: Indices) -> Array:
    full = len(array) // bunch
    bunches = array[: full * bunch].reshape(full, bunch, *array.shape[1:])
    rows = bunches[indices[indices < full]].reshape((indices < full).sum() * bunch, *array.shape[1:])
    if indices.max() < full:
        return rows
    short_at = bunch * int(indices.argmax())
    return np.concatenate([rows[:short_at], array[full * bunch :], rows[short_at:]])
