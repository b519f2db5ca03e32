"""Work on memory that a few threads share. Each takes one large part: see journal/calm-version.md."""

import threading
from collections.abc import Callable
from importlib import import_module
from importlib.util import find_spec
from itertools import accumulate
from typing import TypeVar

import numpy as np

from headrace.core.columns import Bytes
from headrace.core.native.hashing import usable_threads

BYTES_PER_THREAD = 8 << 20  # for less, threads cost more than they save
COLD_BYTES = 16 << 20  # so many do not stay in the cache until they are next read
PartT = TypeVar("PartT")

_native = import_module("headrace.core.native._steps") if find_spec("headrace.core.native._steps") else None
_copy_past_the_cache = _native.copy if _native and _native.usable() else np.copyto


def side_by_side(work: Callable[[PartT], object], parts: list[PartT]) -> None:
    """The caller takes the first part, and a new thread each of the others."""
    helpers, errors = [], []

    def help_with(part: PartT) -> None:
        try:
            work(part)
        except Exception as error:
            errors.append(error)

    try:
        for part in parts[1:]:
            try:
                (helper := threading.Thread(target=help_with, args=(part,), name="headrace-copy")).start()
                helpers.append(helper)
            except RuntimeError:  # no thread can be started at exit, or beyond the system's limit
                work(part)
        work(parts[0])
    finally:
        for helper in helpers:
            helper.join()
    if errors:
        raise errors[0]


def copy_on_threads(pairs: list[tuple[Bytes, Bytes]]) -> None:
    """As if the sources lay end to end, and each thread took one stretch."""
    starts = [*accumulate((len(source) for _, source in pairs), initial=0)]
    threads = max(1, min(usable_threads(), starts[-1] // BYTES_PER_THREAD))
    copy_part = _copy_past_the_cache if starts[-1] >= COLD_BYTES else np.copyto

    def copy(thread: int) -> None:
        lo, hi = (starts[-1] * each // threads for each in (thread, thread + 1))
        for (target, source), start in zip(pairs, starts, strict=False):
            if lo < start + len(source) and start < hi:
                part = slice(max(lo - start, 0), hi - start)
                copy_part(target[part], source[part])

    side_by_side(copy, [*range(threads)])
