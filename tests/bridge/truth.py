"""What the writers write. Every value differs from every other, so a misplaced byte shows."""

import zlib

import numpy as np

MESH = (22, 12)
BLOCK_ROWS = (5, 0, 11, 3)


def values(name, step, shape, dtype="f8"):
    random = np.random.default_rng([zlib.crc32(name.encode()), step])
    dtype = np.dtype(dtype)
    if dtype.kind in "iu":
        return random.integers(0, 127, shape).astype(dtype)
    return (random.random(shape) * (1 + 2j if dtype.kind == "c" else 1)).astype(dtype)


def particles(step):
    """How many there are: none in one of the iterations."""
    return 0 if step == 20 else 37 + step
