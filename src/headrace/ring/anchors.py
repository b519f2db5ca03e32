"""What a rank and its feeder both work out for a kind with a domain. producer/spanning.py specifies it."""

import struct
from collections.abc import Sequence

import numpy as np
from xxhash import xxh3_64_intdigest

from headrace.core.columns import Indices
from headrace.core.samples import Permutation
from headrace.ring.declaration import Cut
from headrace.ring.weights import kept_by_class


def owned(cut: Cut, origin: Sequence[int], sizes: Sequence[int], step: int) -> list[range]:
    """Along each axis, the numbers of the domain's tiles whose anchor at this step lies in the box."""
    numbers, name = [], step.to_bytes(8, "little")
    for axis, tile in enumerate(cut.tile):
        lo, last = origin[axis] - xxh3_64_intdigest(name, axis) % tile, cut.domain[axis] - tile
        hi, tiles = lo + sizes[axis], 1 - -last // tile
        # How many corners lie before each end. The last tile is moved back to end at the edge.
        numbers.append(range(tiles if lo > last else -(-lo // tile), tiles if hi > last else -(-hi // tile)))
    return numbers


def corners_of(cut: Cut, numbers: list[range], indices: Indices) -> Indices:
    """A row for each of these of a put's tiles: where it starts in the domain."""
    corners = np.empty((len(indices), cut.axes), np.int64)
    for axis, places in enumerate(np.unravel_index(indices, [len(each) for each in numbers])):
        starts = (places + numbers[axis].start) * cut.tile[axis]
        corners[:, axis] = np.minimum(starts, cut.domain[axis] - cut.tile[axis])
    return corners


def common_draw(seed: int, member: int, kind: str, step: int) -> float:
    """In [0, 1), and the same on every rank."""
    name = struct.pack("<qq", member, step) + kind.encode()
    return (xxh3_64_intdigest(name, seed % (1 << 64)) >> 11) / (1 << 53)


def gate(cut: Cut, share: float) -> float:
    """The share of steps that give any samples."""
    return min(1.0, cut.domain_tiles * share * (cut.max_weight or 1))


def wanted_of(
    cut: Cut, permutation: Permutation, share: float, draw: float, counts: Sequence[int] = ()
) -> int:
    """How many of a put's tiles are kept when each one's chance is `share`. `counts` are by class."""
    if draw >= (passing := gate(cut, share)):
        return 0
    return (
        sum(kept_by_class(counts, share, passing, permutation.dither))
        if counts
        else permutation.kept(share / passing)
    )
