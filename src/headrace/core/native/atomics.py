"""Words of shared memory that are loaded with acquire order and stored with release order.

A process that sees a word stored this way also sees everything that its writer did before, which is how
the ring's samples are published and given back. The native half (_atomics.c) gives that order on any
processor. It is optional only on x86-64, where every plain load and store has it.
"""

import platform
from importlib import import_module
from importlib.util import find_spec
from typing import Any, Protocol, TypeVar, cast

from headrace.core.errors import HeadraceError

NATIVE = find_spec("headrace.core.native._atomics") is not None
_native: Any = import_module("headrace.core.native._atomics") if NATIVE else None

Value = TypeVar("Value", int, float)


class Words(Protocol[Value]):
    """Each item moves in one 8-byte load or store."""

    def __getitem__(self, index: int, /) -> Value: ...

    def __setitem__(self, index: int, value: Value, /) -> None: ...


def require_ordering() -> None:
    """Raise on a processor where, without the native half, stale bytes could be read as a sample."""
    if not NATIVE and (machine := platform.machine()) != "x86_64":
        raise HeadraceError(
            f"On {machine}, Headrace needs its C extension to order shared memory, and that was not built: "
            "install a C compiler and Python's headers, and then reinstall Headrace."
        )


def integers(memory: memoryview) -> Words[int]:
    require_ordering()
    return cast(Words[int], _native.Words(memory, False) if NATIVE else memory.cast("q"))


def doubles(memory: memoryview) -> Words[float]:
    require_ordering()
    return cast(Words[float], _native.Words(memory, True) if NATIVE else memory.cast("d"))
