"""Reads a put's `weight` into a class for each of its samples. ring/weights.py says what those are for.

Weights are read under the deadline, as arrays are copied. A put that is late, or has lost its draw, keeps
nothing, so its weights are left unread and count as 1.

clients/c/src/weights.c does the same.
"""

import math
from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from headrace.core.columns import Array, Bytes
from headrace.producer.gather import Late, as_array
from headrace.ring.anchors import owned
from headrace.ring.declaration import Cut
from headrace.ring.weights import MAX_WEIGHED, WEIGHT

FEW_WEIGHTS = 256  # are read in any case: that takes no longer than to record the put
SLICE_WEIGHTS = 1 << 15  # between two looks at the clock


class Weighed(NamedTuple):
    classes: Bytes  # of a put's samples, in C order
    counts: list[int]  # by class
    is_read: bool = True  # or else all count as 1, and none may be kept


def split_weight(values: Mapping[str, Any]) -> tuple[Any, Mapping[str, Any]]:
    """A weighted put's `weight`, which is 1 if it is left out, and its fields."""
    fields = dict(values)
    return 1 if (weight := fields.pop(WEIGHT, None)) is None else weight, fields


def weigh(
    cut: Cut,
    weight: Any,
    origin: tuple[int, ...],
    sizes: tuple[int, ...],
    step: int,
    is_futile: Late = lambda: True,
) -> Weighed:
    """For a put that has samples. Raises TypeError or ValueError if the weights are wrong."""
    if cut.domain:
        grid = tuple(-(-whole // tile) for whole, tile in zip(cut.domain, cut.tile, strict=True))
        own = owned(cut, origin, cut.box_sizes(origin, sizes), step)
    else:
        grid = cut.grid(sizes)
        own = [range(n) for n in grid]
    if (samples := math.prod(map(len, own))) > MAX_WEIGHED:
        raise ValueError(
            f"Put at most {MAX_WEIGHED} samples with weights at once: declare a larger `tile` or `bunch`."
        )
    is_costly = math.prod(grid) > FEW_WEIGHTS and not isinstance(
        weight, np.ndarray | np.generic | int | float
    )
    if is_costly and is_futile():  # even to make an array of it
        return _alike(0, samples, is_read=False)
    if is_costly and isinstance(weight, list | tuple) and (len(weight),) == grid:
        slices = _slices_of_list(cut, weight, own[0])
    elif not (given := _checked(cut, weight, grid)).ndim:
        return _alike(int(_classes_of(cut, given.reshape(1))[0]), samples)
    else:
        slices = _slices_of_array(given[tuple(slice(tiles.start, tiles.stop) for tiles in own)])
    found, counts, at = [], np.zeros(cut.max_weight.bit_length(), np.int64), 0
    while at < samples:
        if samples > FEW_WEIGHTS and is_futile():
            return _alike(0, samples, is_read=False)
        found.append(classes := _classes_of(cut, next(slices)))
        counts, at = counts + np.bincount(classes, minlength=len(counts)), at + len(classes)
    return Weighed(np.concatenate(found), counts.tolist())


def _checked(cut: Cut, weight: Any, grid: tuple[int, ...]) -> Array:
    given = as_array(WEIGHT, weight, least_axes=0)
    if given.dtype.kind not in "iuf" or given.shape not in ((), grid):
        each = "tile of the domain" if cut.domain else "sample"
        raise ValueError(
            f"Give `weight` as one real number, or as one for each {each} in the shape {grid}: "
            f"not {given.dtype} in the shape {given.shape}."
        )
    return given


def _slices_of_list(cut: Cut, weights: Any, own: range) -> Iterator[Array]:
    for at in own[::SLICE_WEIGHTS]:
        part = weights[at : min(own.stop, at + SLICE_WEIGHTS)]
        yield _checked(cut, part, (len(part),))


def _slices_of_array(weights: Array) -> Iterator[Array]:
    """In C order, and none is empty."""
    if weights.size <= SLICE_WEIGHTS:
        yield weights.ravel()
    elif len(weights) == 1:
        yield from _slices_of_array(weights[0])
    else:
        for half in np.array_split(weights, 2):
            yield from _slices_of_array(half)


def _classes_of(cut: Cut, weights: Array) -> Bytes:
    if not weights.min() >= 1:
        raise ValueError(f"Give each `weight` as 1 or more, not {weights.min()}: 1 is an ordinary sample's.")
    fractions, exponents = np.frexp(np.minimum(weights.astype(np.float64), cut.max_weight))
    classes: Bytes = (exponents - (fractions == 0.5)).astype(np.uint8)
    return classes


def _alike(number: int, samples: int, is_read: bool = True) -> Weighed:
    """All of one class, in a time and a memory that do not grow with them."""
    classes: Bytes = np.ndarray(samples, np.uint8, bytes([number]), strides=(0,))
    return Weighed(classes, [0] * number + [samples], is_read)
