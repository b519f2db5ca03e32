"""The 8-bit wire: packing, adding and widening its blocks.

A *block* is 128 signed bytes, the *codes*, and then a float32, the *step*: 33 elements of the vector. Usually
a value is its code times the step, which is 1/127 of the block's largest value.

**The guard.** One outlier would leave its neighbours under one step, and Adam, which scales each coordinate,
would then follow their rounding noise. So if over an eighth of the values that are not 0 are under one step,
the codes are small floating-point numbers instead, with the most bits of mantissa that avoid this. The step's
last two bits name the *coding*. A block has one size in all of them, so slices and slots have fixed places.

Rounding is stochastic, so it is unbiased, and no error need be carried into a later version. Its noise is a
hash of a block's values and a seed. A sum's seed is its place, so its bits depend only on that and its terms.

The native half (_int8.c) is optional. NumPy writes the same bits without it, and so does a GPU
(trainer/cuda/int8.py). A block with any value that is not finite becomes all NaN. See journal/int8.md.
"""

from collections.abc import Callable, Sequence
from enum import IntEnum
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

VALUES, ELEMENTS = 128, 33  # of a block
LOST_SHARE = 8  # one value in so many may be under a step
MANTISSAS = np.array([6, 4, 3, 2], np.int32)  # by coding. With 6 bits, all codes are evenly spaced.
# As a float32's bits. The least top, 2^-80, keeps steps clear of denormals, which some processes flush to 0.
LEAST_TOP, INFINITE, ONE_NAN, SIZE = 47 << 23, 0x7F800000, 0x7FC00000, 0x7FFFFFFF
STRIDE, MIXER = 0x9E3779B1 - (1 << 32), 0x85EBCA77 - (1 << 32)  # as int32, whose products wrap around
CHUNK = 256  # blocks, so that NumPy's passes stay in the core's own cache


def _steps(code: int, mantissa: int) -> int:
    doublings = max((abs(code) >> mantissa) - 1, 0)
    return (abs(code) - (doublings << mantissa) << doublings) * (-1 if code < 0 else 1)


# How many steps a code stands for, by coding and by the code as an unsigned byte.
STEPS = np.array([[_steps((b ^ 128) - 128, m) for b in range(256)] for m in MANTISSAS.tolist()], np.float32)
RANGES = STEPS[:, 127]


class BlockKernel(IntEnum):
    """Numbered as in _int8.c."""

    PACK, ADD, WIDEN = range(3)


def blocks_for(values: int) -> int:
    return -(-values // VALUES)


def pack(source: Array, factor: float, out: Array, seed: int) -> float:
    """`out` becomes the blocks of `source * factor`, the last filled up with zeros. Both are float32.

    Block n has the seed `seed + n`. Returns the size of the largest product, or NaN if any is NaN.
    """
    _check(out, blocks_for(len(source)), source)
    return run(BlockKernel.PACK, (np.ascontiguousarray(source),), out, factor, seed)


def add(terms: Sequence[Array], out: Array, first: int, divisor: int = 1) -> None:
    """`out` becomes the sum over `divisor`, rounded once. All begin at block `first` of the vector."""
    for packed in (*terms, out):
        _check(packed, len(out) // ELEMENTS, out)
    run(BlockKernel.ADD, tuple(terms), out, divisor, first)


def widen(packed: Array, out: Array) -> None:
    """`out` (float32) becomes all the values of these blocks."""
    _check(packed, len(out) / VALUES, out)
    run(BlockKernel.WIDEN, (packed,), out, 1, 0)


def _check(packed: Array, blocks: float, other: Array) -> None:
    if len(packed) != blocks * ELEMENTS or not packed.dtype == other.dtype == np.float32:
        raise ValueError(f"{packed.dtype}{packed.shape} is not the blocks for {other.dtype}{other.shape}")


def run_in_numpy(
    kernel: BlockKernel, inputs: tuple[Array, ...], out: Array, number: float, seed: int
) -> float:
    """`number` is a packing's factor or a sum's divisor. Returns the largest size that was packed, or 0."""
    largest = np.float32(0)
    with np.errstate(all="ignore"):
        for at in range(0, len(inputs[0] if kernel == BlockKernel.WIDEN else out) // ELEMENTS, CHUNK):
            values, elements = (slice(at * size, (at + CHUNK) * size) for size in (VALUES, ELEMENTS))
            if kernel == BlockKernel.WIDEN:
                out[values] = _decode(inputs[0][elements]).reshape(-1)
                continue
            if kernel == BlockKernel.PACK:
                total = inputs[0][values] * np.float32(number)
                total = np.pad(total, (0, -len(total) % VALUES)).reshape(-1, VALUES)
                largest = np.maximum(largest, np.abs(total).max())
            else:
                total = _decode(inputs[0][elements])
                for term in inputs[1:]:
                    total += _decode(term[elements])
                total /= np.float32(number)
            _round(total, out[elements].view(np.int32).reshape(-1, ELEMENTS), seed + at)
    return float(largest)


def _decode(packed: Array) -> Array:
    blocks = packed.reshape(-1, ELEMENTS)
    codes, step = blocks.view(np.uint8)[:, :VALUES], blocks[:, -1:]
    values: Array = STEPS.take((step.view(np.int32) & 3) << 8 | codes) * step
    return values


def _round(values: Array, blocks: Array, seed: int) -> None:
    sizes = values.view(np.int32) & SIZE
    top, given = sizes.max(1, keepdims=True), (sizes > 0).sum(1, keepdims=True)
    largest, coding = np.maximum(top, LEAST_TOP).view(np.float32), np.zeros_like(top)
    for steps in RANGES[:-1]:
        kept = (sizes >= (largest / steps).view(np.int32)).sum(1, keepdims=True)
        coding += (given - kept) * LOST_SHARE > given
    step, mantissa = (largest / RANGES[coding]).view(np.int32) & ~3 | coding, MANTISSAS[coding]

    # The code, with 16 bits of fraction. Past the evenly spaced codes, it grows as a float's bits do.
    bits = (sizes.view(np.float32) * (1 / step.view(np.float32))).view(np.int32)
    even = np.minimum(bits, (128 + mantissa) << 23)
    exact = (even.view(np.float32) * 65536).astype(np.int32) + ((bits - even) >> (7 - mantissa))

    seeds = (seed + np.arange(len(values))[:, None]).astype(np.int32)
    dither = noise(sizes.sum(1, np.int32, keepdims=True), seeds, np.arange(VALUES, dtype=np.int32))
    codes = np.minimum((exact + dither) >> 16, 127) * (top < INFINITE)
    blocks.view(np.int8)[:, :VALUES] = codes * (values.view(np.int32) >> 31 | 1)
    blocks[:, -1:] = np.where(top < INFINITE, step * (top > 0), ONE_NAN)


def noise(contents: Any, seeds: Any, columns: Any) -> Any:
    """16 random bits for each value, from columns and a row of int32. They may be arrays or tensors."""
    keys = _mix(_mix(contents + seeds * STRIDE))
    return _mix(keys + columns * STRIDE) >> 16 & 0xFFFF


def _mix(words: Any) -> Any:
    return (words ^ (words >> 15 & 0x1FFFF)) * MIXER


NATIVE = find_spec("headrace.core.native._int8") is not None
run: Callable[[BlockKernel, tuple[Array, ...], Array, float, int], float] = (
    import_module("headrace.core.native._int8").run if NATIVE else run_in_numpy
)
