"""Adding, scaling and widening stretches of the gradient vector, each in one pass over memory.

The first `model.pairs` elements may each hold two bfloat16 numbers. Those are widened, summed in float32
and rounded once, to nearest. Or the vector may begin with `model.blocks` blocks of 8-bit numbers (int8.py).
Everything else about a slice is the same on every wire.

The native half (_sums.c) is optional, and releases the interpreter lock for a whole pass. Without it NumPy
writes the same bits, more slowly. Terms are added in the order given and every NaN is written as the same
NaN, so two machines that add the same terms get the same digest. Nothing here warns of NaN or overflow.
"""

import math
from collections.abc import Callable, Sequence
from enum import IntEnum
from importlib import import_module
from importlib.util import find_spec
from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.layout import ModelSpec
from headrace.core.native import int8, tasks
from headrace.core.native.hashing import LEAST_NATIVE_BYTES, hash_chunk

Vector = NDArray[Any]
# Calls a function on slices that cover so many values, each of which starts at a multiple of the last number.
InParts = Callable[[Callable[[slice], object], int, int], object]

CHUNK = 1 << 15  # elements: the running sum stays in the core's own cache while the terms stream past
UPPER, SHIFT, HALF = np.uint32(0xFFFF0000), np.uint32(16), np.uint32(0x7FFF)

# The largest value that one trainer may add to a sum, by the vector's dtype. In float32 the sum of 2^14
# trainers' stays finite, and in float64 so does its square, which a norm takes.
LARGEST_TERM = {"float32": 2.0**113, "float64": 2.0**480}


class Kernel(IntEnum):
    """Numbered as in _sums.c."""

    ADD_F32, ADD_F64, ADD_PAIRS, SCALE_F32, SCALE_F64, NARROW, WIDEN, STREAM_F32 = range(8)


_ADDS = {"f": Kernel.ADD_F32, "d": Kernel.ADD_F64}  # by NumPy's character for the dtype
_SCALES = {"ff": Kernel.SCALE_F32, "dd": Kernel.SCALE_F64, "fH": Kernel.NARROW}


def add(terms: Sequence[Vector], out: Vector, model: ModelSpec, lo: int, divisor: int = 1) -> Vector:
    """`out` becomes the sum over `divisor`, and may be the first term. All begin at element `lo`.

    All are contiguous, and alike in dtype and length.
    """
    if any(term.dtype != out.dtype or len(term) != len(out) for term in terms):
        raise ValueError("the terms and their sum differ in dtype or length")
    paired = min(max(model.pairs - lo, 0), len(out))
    if packed := min(max(model.blocks * int8.ELEMENTS - lo, 0), len(out)):
        int8.add([term[:packed] for term in terms], out[:packed], lo // int8.ELEMENTS, divisor)
    plain = _ADDS[out.dtype.char], paired or packed, len(out)
    for kernel, start, stop in (Kernel.ADD_PAIRS, 0, paired), plain:
        if start < stop:
            run(kernel, tuple(term[start:stop] for term in terms), out[start:stop], divisor)
    return out


def adding(
    terms: Sequence[Vector], out: Vector, model: ModelSpec, lo: int, divisor: int = 1
) -> Callable[[], int]:
    """The call that does `add`, and returns the sum's checksum.

    If all the elements are of one kind, that is a native task, and the checksum takes no pass of its own.
    """
    is_paired, is_plain = lo + len(out) <= model.pairs, lo >= max(model.pairs, model.blocks * int8.ELEMENTS)
    if _adding and (is_paired or is_plain) and out.nbytes >= LEAST_NATIVE_BYTES:
        kernel = Kernel.ADD_PAIRS if is_paired else _ADDS[out.dtype.char]
        return tasks.Task(_adding(kernel, (*terms, out), divisor))
    return lambda: hash_chunk(add(terms, out, model, lo, divisor))


def scale(source: Vector, factor: float, out: Vector, is_cold: bool = False) -> float:
    """`out` becomes `source * factor`: in the same dtype, or from float32 as bfloat16 if it is uint16.

    Returns the size of the largest product, or NaN if any is NaN. `out` may be `source`.
    `is_cold` says that `out` is not in the cache, and would not stay there until it is read.
    """
    kernel = _SCALES.get(source.dtype.char + out.dtype.char)
    if kernel is None or source.shape != out.shape:
        raise ValueError(f"cannot scale {source.dtype}{source.shape} into {out.dtype}{out.shape}")
    if is_cold and kernel == Kernel.SCALE_F32:
        kernel = Kernel.STREAM_F32
    return run(kernel, (np.ascontiguousarray(source),), out, float(factor))


def widen(packed: Vector, out: Vector) -> None:
    """`out` (float32) becomes the bfloat16 numbers whose bits are in `packed` (uint16)."""
    if packed.dtype != np.uint16 or out.dtype != np.float32 or packed.shape != out.shape:
        raise ValueError(f"cannot widen {packed.dtype}{packed.shape} into {out.dtype}{out.shape}")
    run(Kernel.WIDEN, (packed,), out, 1)


def norm(values: Vector, in_parts: InParts = lambda work, count, _: work(slice(0, count))) -> float:
    """The 2-norm of contiguous values, with the same bits on every machine, however the work is divided.

    PyTorch and BLAS promise no order of addition, and `sum` changed in Python 3.12.
    """
    of_chunks, out = (
        squares if values.dtype == np.float32 else squares_in_numpy,
        np.empty(-(-len(values) // CHUNK)),
    )

    def work(part: slice) -> None:
        of_chunks(values[part], CHUNK, out[part.start // CHUNK : -(-part.stop // CHUNK)])

    in_parts(work, len(values), CHUNK)
    return math.sqrt(math.fsum(out.tolist()))


def squares_in_numpy(values: Vector, chunk: int, out: Vector) -> None:
    out[:] = [
        np.square(values[at : at + chunk], dtype=np.float64).sum() for at in range(0, len(values), chunk)
    ]


def run_in_numpy(kernel: Kernel, inputs: tuple[Vector, ...], out: Vector, number: float) -> float:
    """`number` is a sum's divisor or a scaling's factor. Returns what `scale` does, or 0."""
    largest = np.float64(0)
    with np.errstate(all="ignore"):
        for at in range(0, len(out), CHUNK):
            chunks, place = [vector[at : at + CHUNK] for vector in inputs], out[at : at + CHUNK]
            if kernel == Kernel.WIDEN:
                np.left_shift(chunks[0], SHIFT, out=place.view(np.uint32))
            elif kernel == Kernel.ADD_PAIRS:
                _add_pairs(chunks, place, number)
            elif kernel in _ADDS.values():
                _add_plain(chunks, place, number)
            else:
                largest = np.maximum(largest, _scale(chunks[0], place, number))
    return float(largest)


def _add_plain(terms: list[Vector], out: Vector, divisor: float) -> None:
    total, *others = terms
    for term in others:
        total = np.add(total, term, out=out)
    if divisor != 1:
        np.divide(total, out.dtype.type(divisor), out=out)
    elif not others:
        out[:] = total
    _unify_nans(out)


def _add_pairs(terms: list[Vector], out: Vector, divisor: float) -> None:
    total, spare = np.empty((2, 2, len(out)), np.uint32)
    values = _split(terms[0], total)
    for term in terms[1:]:
        values += _split(term, spare)
    if divisor != 1:
        values /= np.float32(divisor)
    _round(values, spare)
    total[0] >>= SHIFT
    total[1] &= UPPER
    np.bitwise_or(total[0], total[1], out=out.view(np.uint32))


def _scale(source: Vector, out: Vector, factor: float) -> float:
    scaled = np.multiply(source, source.dtype.type(factor), out=out if out.dtype == source.dtype else None)
    largest = float(np.abs(scaled).max())
    if scaled is out:
        _unify_nans(out)
    else:
        _round(scaled, np.empty(len(out), np.uint32))
        np.right_shift(scaled.view(np.uint32), SHIFT, out=out, casting="unsafe")
    return largest


def _split(pairs: Vector, halves: Vector) -> Vector:
    """A bfloat16 is the upper half of a float32."""
    np.left_shift(pairs.view(np.uint32), SHIFT, out=halves[0])
    np.bitwise_and(pairs.view(np.uint32), UPPER, out=halves[1])
    return halves.view(np.float32)


def _round(values: Vector, spare: Vector) -> None:
    """Leave the nearest bfloat16 in the upper half of each float32.

    Ties are common in sums of such short numbers, and go to the even side so as not to add up.
    """
    _unify_nans(values)  # rounding could carry any other NaN into a zero or an infinity
    bits = values.view(np.uint32)
    np.right_shift(bits, SHIFT, out=spare)
    spare &= 1
    spare += HALF
    bits += spare


def _unify_nans(values: Vector) -> None:
    """Which NaN an operation yields depends on the processor and on the order of the operands."""
    if np.isnan(values.max()):
        values[np.isnan(values)] = np.nan


NATIVE = find_spec("headrace.core.native._sums") is not None
run: Callable[[Kernel, tuple[Vector, ...], Vector, float], float] = (
    import_module("headrace.core.native._sums").run if NATIVE else run_in_numpy
)
_adding = import_module("headrace.core.native._sums").adding if NATIVE and tasks.NATIVE else None
squares: Callable[[Vector, int, Vector], None] = (
    import_module("headrace.core.native._sums").squares if NATIVE else squares_in_numpy
)
