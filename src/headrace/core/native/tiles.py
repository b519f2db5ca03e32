"""Copies many small tiles out of an array: the inner loop of a feeder that cuts a mesh.

The native half (_tiles.c) is optional. Without it the bytes are the same, and take several times as long.
"""

import math
from collections.abc import Sequence
from functools import lru_cache
from importlib import import_module
from importlib.util import find_spec
from typing import NamedTuple

import numpy as np

from headrace.core.columns import Array, Bytes, Indices

_native = import_module("headrace.core.native._tiles") if find_spec("headrace.core.native._tiles") else None


def can_paste() -> bool:
    return _native is not None


def paste(sources: list[tuple[Bytes, Indices, int]], parts: Indices, tiles: Array, lo: int) -> None:
    """Reads parts of tiles straight into their places, if it `can_paste`. The first tile has the number `lo`.

    Each row of `parts` has a tile's number, the index of a reader's `source`, and three groups with a number
    for each axis: where in the tile the part begins, its lengths, and the corner from which it is read.
    """
    assert _native
    _native.paste(sources, parts, parts.shape[1] // 3, tiles, lo)


class TileAxis(NamedTuple):
    """The cells that a tile reads along one axis."""

    length: int
    first: int = 0  # counted from the tile's corner
    wrap: int = -1  # past an edge it wraps, skipping so many ghosts at each end; with -1 the edge repeats

    def cells(self, size: int, corners: Indices) -> Indices:
        """A row a tile."""
        cells = corners[:, None] + np.arange(self.first, self.first + self.length)
        inside: Indices = cells.clip(0, size - 1)
        if self.wrap < 0:
            return inside
        return np.where(cells == inside, cells, self.wrap + (cells - self.wrap) % (size - 2 * self.wrap))


class TileReader:
    """One array's tiles. All that is the same for every block is worked out once, here."""

    def __init__(self, array: Array, data: Bytes, axes: Sequence[TileAxis], places: Sequence[int]) -> None:
        """`axes` are the array's first, and later ones are taken whole. `places` orders them all in a tile.

        `data` starts where the array does.
        """
        self._array, self._data, self._axes, self._places = array, data, axes, places
        self._shape, self._table, self._item = _walk(
            array.shape, array.strides, array.itemsize, tuple(axes), tuple(places)
        )
        self.source = data, self._table, self._item  # for `paste`

    def take(self, corners: Indices) -> Array:
        """`corners` has a row for each tile. Returns them in C order, and the first axis counts them."""
        tiles = np.empty((len(corners), *self._shape), self._array.dtype)
        if _native:
            _native.gather(self._data, self._table, self._item, corners, len(self._axes), tiles)
            return tiles
        cells, last = map(TileAxis.cells, self._axes, self._array.shape, corners.T), len(self._axes) - 1
        tiles.transpose(0, *(1 + place for place in self._places))[...] = self._array[
            tuple(each[:, *[None] * axis, :, *[None] * (last - axis)] for axis, each in enumerate(cells))
        ]
        return tiles


@lru_cache(maxsize=1024)
def _walk(
    sizes: tuple[int, ...],
    strides: tuple[int, ...],
    item: int,
    axes: tuple[TileAxis, ...],
    places: tuple[int, ...],
) -> tuple[list[int], Indices, int]:
    """A tile's shape, the native half's table of axes, and the bytes that move as one."""
    every = [*axes, *map(TileAxis, sizes[len(axes) :])]
    shape = [axis.length for _, axis in sorted(zip(places, every, strict=True))]
    steps = [item * math.prod(shape[place + 1 :]) for place in places]
    order = sorted(range(len(sizes)), key=lambda at: -strides[at] if every[at].length > 1 else -math.inf)
    while order[-1] >= len(axes) and strides[order[-1]] == steps[order[-1]] == item:
        item *= every[order.pop()].length  # adjacent components move as one
    # A row is adjacent cells of the source, and rows are taken in the order in which they are written.
    order[:-1] = sorted(order[:-1], key=lambda at: -steps[at])
    columns = [*range(len(axes)), *[-1] * len(sizes)]
    table = [(*every[at], sizes[at], strides[at], steps[at], columns[at]) for at in order]
    return shape, np.array(table, np.int64), item
