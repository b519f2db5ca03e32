"""Samples whose every byte follows from their identity, so that a trainer can verify all that it is given.

They are awkward on purpose: Fortran-ordered, strided, ragged with empty members, and of five dtypes. Each
carries MARKER, by which a sample that reached a disk is found.
"""

import contextlib
import hashlib
import mmap

import numpy as np

from observer.workload import Workload

MARKER = hashlib.sha256(b"a sample's bytes").digest()[:16]
KINDS = ("tiles", "particles")
SIDE = Workload.from_environment().side
LARGE_BYTES = 4 << 20
PIECE_BYTES = 256 << 10  # of tiles that are worked out at once


def seeds(life, rank, step, index) -> np.ndarray:
    """One 32-bit seed a sample. Each argument is a number, or an array with an entry a sample."""
    mixed = np.zeros(np.shape(index), np.uint64)
    for part in (life, rank, step, index):
        mixed = (mixed ^ np.asarray(part).astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15)
        mixed ^= mixed >> np.uint64(29)
    return (mixed >> np.uint64(32)).astype(np.uint32)


def _noise(seed: np.ndarray, width: int) -> np.ndarray:
    return (seed[:, None] | np.uint32(1)) * (np.arange(1, width + 1, dtype=np.uint32) * np.uint32(2654435761))


def _tiles(count: int, dtype: type, order: str) -> np.ndarray:
    """A large array is mapped, since malloc would keep its room, and that would be charged to the producer.

    malloc itself is left as it is, so whatever the producer makes it keep still shows.
    """
    shape, nbytes = (count, SIDE, SIDE), count * SIDE * SIDE * np.dtype(dtype).itemsize
    if nbytes <= LARGE_BYTES:
        return np.empty(shape, dtype, order)
    pages = mmap.mmap(-1, nbytes, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        pages.madvise(mmap.MADV_HUGEPAGE)  # as NumPy asks for its own
    return np.ndarray(shape, dtype, pages, order=order)


def fields(kind: str, life, seed: np.ndarray) -> dict[str, np.ndarray | tuple[np.ndarray, np.ndarray]]:
    """A ragged field is given as (values, offsets)."""
    count = len(seed)
    common = {
        "life": np.broadcast_to(np.asarray(life, np.int64), count),
        "marker": np.tile(np.frombuffer(MARKER, np.uint8), (count, 1)),
    }
    if kind == "tiles":
        phi, density = _tiles(count, np.float32, "F"), _tiles(count, np.int16, "C")
        at_once = max(1, PIECE_BYTES // (4 * SIDE * SIDE))
        for at in range(0, count, at_once):
            piece = slice(at, at + at_once)
            noise = _noise(seed[piece], SIDE * SIDE).reshape(-1, SIDE, SIDE)
            phi[piece], density[piece] = (noise >> 8).astype(np.float32) / (1 << 24), noise >> 17
        return {**common, "phi": phi, "density": density[:, ::2, ::-1]}
    lengths = (seed % 48).astype(np.int64) * (seed % 5 > 0)
    padded = (_noise(seed, 48 * 6) / 2.0**32).reshape(count, 48, 6)
    values = padded[np.arange(48) < lengths[:, None]]
    return {**common, "xv": (values, np.concatenate([[0], np.cumsum(lengths)]))}


def wrong_fields(kind: str, samples) -> list[str]:
    """The names of the fields of a batch's `Samples` that differ from what was put."""
    life = np.asarray(samples["life"])
    expected = fields(kind, life, seeds(life, samples.rank, samples.step, samples.index))
    return [name for name, field in expected.items() if not same(field, samples[name])]


def same(expected, got) -> bool:
    if isinstance(expected, tuple):
        return same(expected[0], got.values) and np.array_equal(expected[1], np.asarray(got.offsets))
    got = np.asarray(got)
    return (got.dtype, got.shape) == (expected.dtype, expected.shape) and got.tobytes() == expected.tobytes()
