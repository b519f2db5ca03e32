"""Adding slices of the vector, in one pass over memory.

The first `model.pairs` elements may each hold two bfloat16 numbers. Those are widened, summed in float32
and rounded once, to nearest. Everything else about a slice is the same either way, so only this module
and the trainer know. Each sum is made by one stager and copied to the rest, so all get the same bits.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.layout import ModelSpec

Vector = NDArray[Any]

CHUNK = 1 << 15  # elements: the running sum stays in the core's own cache while the terms stream past
UPPER, SHIFT, HALF = np.uint32(0xFFFF0000), np.uint32(16), np.uint32(0x7FFF)


def add(terms: list[Vector], out: Vector, model: ModelSpec, lo: int, divisor: int = 1) -> Vector:
    """`out` becomes the sum over `divisor`, and may be the first term. All begin at element `lo`."""
    paired = min(max(model.pairs - lo, 0), len(out))
    for adder, start, stop in (_add_pairs, 0, paired), (_add_plain, paired, len(out)):
        for at in range(start, stop, CHUNK):
            chunk = slice(at, min(at + CHUNK, stop))
            adder([term[chunk] for term in terms], out[chunk], divisor)
    return out


def _add_plain(terms: list[Vector], out: Vector, divisor: int) -> None:
    total, *others = terms
    for term in others:
        total = np.add(total, term, out=out)
    if divisor != 1:
        np.divide(total, divisor, out=out)
    elif not others:
        out[:] = total


def _add_pairs(terms: list[Vector], out: Vector, divisor: int) -> None:
    total, spare = np.empty((2, 2, len(out)), np.uint32)
    values = _widen(terms[0], total)
    for term in terms[1:]:
        values += _widen(term, spare)
    if divisor != 1:
        values /= divisor
    # Ties are common in sums of such short numbers, and go to the even side so as not to add up.
    np.right_shift(total, SHIFT, out=spare)
    spare &= 1
    spare += HALF
    total += spare
    total[0] >>= SHIFT
    total[1] &= UPPER
    np.bitwise_or(total[0], total[1], out=out.view(np.uint32))


def _widen(pairs: Vector, halves: Vector) -> Vector:
    """A bfloat16 is the upper half of a float32."""
    np.left_shift(pairs.view(np.uint32), SHIFT, out=halves[0])
    np.bitwise_and(pairs.view(np.uint32), UPPER, out=halves[1])
    return halves.view(np.float32)
