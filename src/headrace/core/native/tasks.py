"""Work on large buffers that is set up in Python, and done by threads that never run any.

A thread that has just moved megabytes finds the interpreter in none of its core's caches, and holds the lock
several times as long as the event loop would. A dozen such threads slowed the exchange by a quarter:
see journal/exchange-roofline.md. So the loop makes a `Task` and later collects its result, and all the
Python runs there. Without the native half (_tasks.c), Python's threads do the same work.
"""

from collections.abc import Callable, Iterable
from functools import partial
from importlib import import_module
from importlib.util import find_spec
from typing import Any, Generic, TypeVar

from numpy.typing import NDArray

from headrace.core.native import hashing

T = TypeVar("T")

NATIVE = hashing.NATIVE and find_spec("headrace.core.native._tasks") is not None
_native: Any = import_module("headrace.core.native._tasks") if NATIVE else None


class Task(Generic[T]):
    """It keeps its buffers alive. Give it to a crew, or call it, but only once."""

    __slots__ = ("capsule",)

    def __init__(self, capsule: object) -> None:
        self.capsule = capsule

    def __call__(self) -> T:
        result: T = _native.run(self.capsule)
        return result

    def stop(self) -> None:
        """Once this returns, it uses its socket no more, so no further byte lands in its buffer."""
        _native.stop(self.capsule)


def checksum_of(array: NDArray[Any]) -> Callable[[], int]:
    if NATIVE and array.nbytes >= hashing.LEAST_NATIVE_BYTES:
        return Task(_native.hashing((array,)))
    return partial(hashing.hash_chunk, array)


def receiving(fd: int, buffer: Any, filled: int) -> Task[int | OSError]:
    """Fills the rest of the buffer from a socket that does not block, and gives the checksum of all of it."""
    return Task(_native.receiving((buffer,), fd, filled))


def sending(fd: int, buffers: Iterable[Any], lends_last: bool) -> Task[int | OSError]:
    """On a socket that does not block. The kernel may read what is lent long after the task has ended."""
    return Task(_native.sending(tuple(buffers), fd, lends_last))


class Crew:
    """Threads that are started as they are needed, and end when this object does."""

    def __init__(self, most_threads: int) -> None:
        self._capsule, self.bell = _native.crew(most_threads)  # a descriptor, readable when tasks have ended

    def start(self, task: Task[T], done: Callable[[T], None]) -> None:
        _native.start(self._capsule, task.capsule, done)

    def collect(self) -> list[tuple[Callable[[Any], None], Any]]:
        """Each ended task's `done`, with the result to call it with."""
        ended: list[tuple[Callable[[Any], None], Any]] = _native.collect(self._capsule)
        return ended
