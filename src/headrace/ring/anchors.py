"""What a rank and its feeder both work out for a kind with a domain. producer/spanning.py specifies it."""

import struct
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from xxhash import xxh3_64_intdigest

from headrace.core.columns import Indices
from headrace.core.samples import Permutation
from headrace.ring.declaration import Cut


@lru_cache(maxsize=16)
def _offsets(tile: tuple[int, ...], step: int) -> list[int]:
    name = step.to_bytes(8, "little")
    return [xxh3_64_intdigest(name, axis) % size for axis, size in enumerate(tile)]


def owned(cut: Cut, origin: Sequence[int], sizes: Sequence[int], step: int) -> list[range]:
    """Along each axis, the numbers of the domain's tiles whose anchor at this step lies in the box."""
    numbers = []
    for at, size, tile, whole, offset in zip(
        origin, sizes, cut.tile, cut.domain, _offsets(cut.tile, step), strict=True
    ):
        last, lo, hi = (whole - 1) // tile, at - offset, at + size - offset
        # How many corners lie before each end. The last tile is moved back to end at the edge.
        first = last + 1 if lo > whole - tile else min(last, -(-lo // tile))
        stop = last + 1 if hi > whole - tile else min(last, -(-hi // tile))
        numbers.append(range(first, stop))
    return numbers


def corners_of(cut: Cut, numbers: list[range], indices: Indices) -> Indices:
    """A row for each of these of a put's tiles: where it starts in the domain."""
    places = np.stack(np.unravel_index(indices, [len(each) for each in numbers]), 1)
    starts = (places + [each.start for each in numbers]) * cut.tile
    corners: Indices = np.minimum(starts, np.subtract(cut.domain, cut.tile))
    return corners


def common_draw(seed: int, member: int, kind: str, step: int) -> float:
    """In [0, 1), and the same on every rank."""
    name = struct.pack("<qq", member, step) + kind.encode()
    return (xxh3_64_intdigest(name, seed % (1 << 64)) >> 11) / (1 << 53)


def gate(cut: Cut, share: float) -> float:
    """The share of steps that give any samples."""
    return min(1.0, cut.domain_tiles * share)


def wanted_of(cut: Cut, permutation: Permutation, share: float, draw: float) -> int:
    """How many of a put's tiles are kept when each one's chance is `share`."""
    return permutation.kept(share / passing) if draw < (passing := gate(cut, share)) else 0
