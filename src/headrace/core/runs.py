"""Copies scattered runs of bytes into one: the inner loop of both a put and a batch.

The native half (_runs.c) is optional. Without it the bytes are the same, and take about twice as long.
"""

from collections.abc import Callable
from importlib import import_module
from importlib.util import find_spec

import numpy as np
from numpy.typing import NDArray

from headrace.core.columns import Bytes

Integers = NDArray[np.int64]
Gather = Callable[[Bytes, Integers, Integers, Bytes], None]


def gather_in_numpy(source: Bytes, starts: Integers, sizes: Integers, out: Bytes) -> None:
    """Fill `out` with `source[start : start + size]` of each run in turn. All four are contiguous."""
    at = 0
    for start, size in zip(starts.tolist(), sizes.tolist(), strict=True):
        out[at : at + size] = source[start : start + size]
        at += size


NATIVE = find_spec("headrace.core._runs") is not None
gather: Gather = import_module("headrace.core._runs").gather if NATIVE else gather_in_numpy
