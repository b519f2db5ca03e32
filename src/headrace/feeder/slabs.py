"""Cuts one large sample out of a whole array, a slab at a time.

A sample may have a gigabyte, and a feeder that is silent for seconds is taken for lost. So these are
generators: each yields after a few milliseconds' work, and returns its result. They use slices, since
indices for each cell would outweigh the sample.
"""

from collections.abc import Generator, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from headrace.core.columns import Array
from headrace.ring.layout import PAGE_BYTES

SLAB_BYTES = 2 << 20
CACHE_LINE_BYTES = 64  # what a scattered read costs, however little it wants


class Reach(NamedTuple):
    """The cells that a sample reads along one axis. They may lie beyond the array."""

    cells: range
    period: range | None = None  # the cells that repeat out there; without it, the edge cell does


def cut_out(array: Array, reaches: Sequence[Reach]) -> Generator[None, None, Array]:
    """In C order. It is a view if the sample already lies like that."""
    shape = (*(len(reach.cells) for reach in reaches), *array.shape[len(reaches) :])
    inside = array[tuple(slice(max(0, reach.cells.start), reach.cells.stop) for reach in reaches)]
    if inside.shape == shape and inside.flags.c_contiguous:
        return inside
    out = yield from resident(shape, array.dtype)
    for source, target in _boxes(array, out, reaches, axis=0):
        yield from _copy(np.broadcast_to(source, target.shape), target)
    return out


def take_rows(array: Array, rows: Array) -> Generator[None, None, Array]:
    """`array[rows]`, with zeros for each row that is negative."""
    out, zero = np.empty((len(rows), *array.shape[1:]), array.dtype), np.zeros((), array.dtype)
    row_bytes = out[:1].nbytes
    if row_bytes > SLAB_BYTES:
        for at, row in enumerate(rows.tolist()):
            source = array[row : row + 1] if row >= 0 else np.broadcast_to(zero, out[:1].shape)
            yield from _copy(source, out[at : at + 1])
        return out
    each = SLAB_BYTES // max(CACHE_LINE_BYTES, row_bytes)
    for at in range(0, len(rows), each):
        if at:
            yield
        part, its_rows = out[at : at + each], rows[at : at + each]
        part[...] = array[its_rows]
        part[its_rows < 0] = zero
    return out


def interleave(arrays: Sequence[Array]) -> Generator[None, None, list[Array]]:
    """Pieces whose values, one piece after another, are those of `np.stack(arrays, axis=1)`."""
    first = arrays[0]
    if len(arrays) == 1 or len(first) == 1:
        return list(arrays)
    shape = (len(first), len(arrays), *first.shape[1:])
    if len(arrays) * first.nbytes <= SLAB_BYTES:
        return [np.stack(arrays, axis=1, out=np.empty(shape, first.dtype))]
    out = yield from resident(shape, first.dtype)
    for number, array in enumerate(arrays):
        yield from _copy(array, out[:, number])
    return [out]


def resident(shape: tuple[int, ...], dtype: np.dtype[np.generic]) -> Generator[None, None, Array]:
    """Touches its pages in order, or one thin slice, such as a halo's side, would fault them all in."""
    out = np.empty(shape, dtype)
    flat = out.reshape(-1).view(np.uint8)
    for at in range(0, len(flat), SLAB_BYTES):
        flat[at : at + SLAB_BYTES : PAGE_BYTES] = 0
        yield
    return out


def _boxes(
    source: Array, target: Array, reaches: Sequence[Reach], axis: int
) -> Iterator[tuple[Array, Array]]:
    """Parts of the target that fill it, each with the part of the source that it comes from."""
    if axis == len(reaches):
        yield source, target
        return
    before, at = (slice(None),) * axis, 0
    for cells, count in _stretches(reaches[axis], source.shape[axis]):
        yield from _boxes(source[*before, cells], target[*before, at : at + count], reaches, axis + 1)
        at += count


def _stretches(reach: Reach, size: int) -> Iterator[tuple[slice, int]]:
    """Cells of the array in the order that they are read, and how many of the sample's they give."""
    (cells, period), cell = reach, reach.cells.start
    while cell < cells.stop:
        count = min(cells.stop, 0 if cell < 0 else size if cell < size else cells.stop) - cell
        if 0 <= cell < size:
            yield slice(cell, cell + count), count
        elif period:
            first = period[(cell - period.start) % len(period)]
            count = min(count, period.stop - first)
            yield slice(first, first + count), count
        else:
            yield slice(0, 1) if cell < 0 else slice(size - 1, size), count
        cell += count


def _copy(source: Array, target: Array) -> Iterator[None]:
    if target.nbytes <= SLAB_BYTES or target.size == 1:
        target[...] = source
        yield
        return
    # Halving the longest axis keeps a transposition within the cache.
    axis = int(np.argmax(target.shape))
    for halves in zip(np.array_split(source, 2, axis), np.array_split(target, 2, axis), strict=True):
        yield from _copy(*halves)
