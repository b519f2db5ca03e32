"""Copies many small tiles out of an array: the inner loop of a feeder that cuts a mesh.

The native half (_tiles.c) is optional. Without it the bytes are the same, and take several times as long.
"""

import math
from collections.abc import Sequence
from importlib import import_module
from importlib.util import find_spec

import numpy as np

from headrace.core.columns import Array, Bytes, Indices

_native = import_module("headrace.core._tiles") if find_spec("headrace.core._tiles") else None


def take_tiles(array: Array, data: Bytes, cells: Sequence[Indices], places: Sequence[int]) -> Array:
    """Returns them in C order. The first axis counts tiles, and `places` orders the array's axes after it.

    `cells` has a table for each of the array's first axes, with a row of the cells that each tile reads.
    Later axes are taken whole. `data` starts where the array does.
    """
    sizes = (*(each.shape[1] for each in cells), *array.shape[len(cells) :])
    tiles = np.empty(
        (len(cells[0]), *(size for _, size in sorted(zip(places, sizes, strict=True)))), array.dtype
    )
    out = tiles.transpose(0, *(1 + place for place in places))
    if _native is None:
        last = len(cells) - 1
        out[...] = array[
            tuple(each[:, *[None] * axis, :, *[None] * (last - axis)] for axis, each in enumerate(cells))
        ]
        return tiles
    strides, steps, item = array.strides, out.strides[1:], array.itemsize
    axes = sorted(range(array.ndim), key=lambda at: -strides[at] if sizes[at] > 1 else -math.inf)
    while axes[-1] >= len(cells) and strides[axes[-1]] == steps[axes[-1]] == item:
        item *= sizes[axes.pop()]  # adjacent components move as one
    offsets, end = np.empty((len(out), sum(sizes[axis] for axis in axes)), np.int64), 0
    for axis in axes:
        start, end = end, end + sizes[axis]
        offsets[:, start:end] = (cells[axis] if axis < len(cells) else np.arange(sizes[axis])) * strides[axis]
    shape = np.array([[sizes[axis] for axis in axes], [steps[axis] for axis in axes]], np.int64)
    _native.gather(data, offsets, *shape, item, tiles)
    return tiles
