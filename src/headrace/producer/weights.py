"""Reads a put's `weight` into a class for each of its samples. ring/weights.py says what those are for."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np

from headrace.core.columns import Bytes
from headrace.producer.gather import as_array
from headrace.ring.anchors import owned
from headrace.ring.declaration import Cut
from headrace.ring.weights import MAX_WEIGHED, WEIGHT


def split_weight(values: Mapping[str, Any]) -> tuple[Any, Mapping[str, Any]]:
    """A weighted put's `weight`, which is 1 if it is left out, and its fields."""
    fields = dict(values)
    return 1 if (weight := fields.pop(WEIGHT, None)) is None else weight, fields


def classes_of(cut: Cut, weight: Any, origin: tuple[int, ...], sizes: tuple[int, ...], step: int) -> Bytes:
    """For a put that has samples, in C order. Raises TypeError or ValueError if the weights are wrong."""
    given = as_array(WEIGHT, weight, least_axes=0)
    if cut.domain:
        grid = tuple(-(-whole // tile) for whole, tile in zip(cut.domain, cut.tile, strict=True))
        own = owned(cut, origin, cut.box_sizes(origin, sizes), step)
    else:
        grid = cut.grid(sizes)
        own = [range(n) for n in grid]
    if given.dtype.kind not in "iuf" or given.shape not in ((), grid):
        each = "tile of the domain" if cut.domain else "sample"
        raise ValueError(
            f"Give `weight` as one real number, or as one for each {each} in the shape {grid}: "
            f"not {given.dtype} in the shape {given.shape}."
        )
    if (samples := math.prod(map(len, own))) > MAX_WEIGHED:
        raise ValueError(
            f"Put at most {MAX_WEIGHED} samples with weights at once: declare a larger `tile` or `bunch`."
        )
    if given.ndim:
        given = given[tuple(slice(tiles.start, tiles.stop) for tiles in own)]
    if not given.min() >= 1:
        raise ValueError(f"Give each `weight` as 1 or more, not {given.min()}: 1 is an ordinary sample's.")
    fractions, exponents = np.frexp(np.minimum(given.astype(np.float64), cut.max_weight))
    classes: Bytes = np.ravel(exponents - (fractions == 0.5)).astype(np.uint8)
    return classes if given.ndim else classes.repeat(samples)
