"""Hashes of arrays' bytes, taken on several threads, since a replica hashes its whole state in every round.

An array of up to `CHUNK_BYTES` has the XXH3 hash of its bytes in C order. A longer one has the hash of its
chunks' hashes, so the value is the same however many threads share the work.

The caller never waits for another thread. It takes chunks as the helpers do, and at the end it hashes again
any chunk that a helper has not finished. So a helper that has lost its core delays nobody, and a process
whose helpers are gone, as at exit, still gets its answer.
"""

import os
import struct
import threading
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from importlib import import_module
from importlib.util import find_spec
from queue import SimpleQueue
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

CHUNK_BYTES = 1 << 20  # part of a hash's definition, so every replica of a run must use the same
SMALL_BYTES = 1 << 16  # xxhash keeps the interpreter lock for so few, so no helper could be of use
BYTES_PER_THREAD = 4 << 20  # for less, waking a thread costs more than it saves
BATCH_BYTES = 2 << 20  # that a thread takes at a time, since it then needs the interpreter lock
LEAST_NATIVE_BYTES = 241  # XXH3 has other algorithms for fewer
MOST_THREADS = 4  # with the caller's; more would only compete for the memory's bandwidth

_native = import_module("headrace.core.native._hashes") if find_spec("headrace.core.native._hashes") else None
NATIVE = bool(_native and _native.usable())


def hash_array(array: NDArray[Any]) -> int:
    """Hash an array's bytes alone: the caller must account for the dtype and the shape."""
    return hash_arrays([array])[0]


def hash_arrays(arrays: Sequence[NDArray[Any]]) -> list[int]:
    """The `hash_array` of each."""
    wanted = sum([array.nbytes for array in arrays]) // BYTES_PER_THREAD
    if wanted < 2 or (threads := min(wanted, usable_threads())) < 2:
        return [hash_array_alone(array) for array in arrays]
    chunked = [chunks_of(array) if array.nbytes > SMALL_BYTES else [] for array in arrays]
    hashes = iter(_Job([chunk for some in chunked for chunk in some]).finish(threads - 1))
    return [
        combine([next(hashes) for _ in some]) if some else hash_chunk(array.ravel())
        for array, some in zip(arrays, chunked, strict=True)
    ]


def hash_array_alone(array: NDArray[Any]) -> int:
    """The same as `hash_array`, on the caller's thread only."""
    if array.nbytes <= CHUNK_BYTES:
        return hash_chunk(array.ravel())
    return combine([hash_chunk(chunk) for chunk in chunks_of(array)])


def usable_threads() -> int:
    """How many threads may work on one replica's state at a time, the caller's included."""
    return min(len(os.sched_getaffinity(0)), MOST_THREADS)


def chunks_of(array: NDArray[Any]) -> list[NDArray[Any]]:
    """Split an array into at least one chunk. The chunks are views if the array is contiguous."""
    flat = array.ravel()
    if flat.nbytes <= CHUNK_BYTES:
        return [flat]
    flat = flat.view(np.uint8)
    return [flat[at : at + CHUNK_BYTES] for at in range(0, len(flat), CHUNK_BYTES)]


def hash_chunk(chunk: NDArray[Any]) -> int:
    """Releases the interpreter lock, unless the chunk is small."""
    return xxhash.xxh3_64_intdigest(chunk)  # type: ignore[arg-type]


def hash_chunks(chunks: Sequence[NDArray[Any]]) -> list[int]:
    """The `hash_chunk` of each. With the native half (_hashes.c), it releases the lock only once."""
    if not (NATIVE and _native):
        return [*map(hash_chunk, chunks)]
    long = iter(_native.hashes(*(chunk for chunk in chunks if chunk.nbytes >= LEAST_NATIVE_BYTES)))
    return [next(long) if chunk.nbytes >= LEAST_NATIVE_BYTES else hash_chunk(chunk) for chunk in chunks]


def combine(hashes: list[int]) -> int:
    """An array's hash, from those of its chunks."""
    if len(hashes) == 1:
        return hashes[0]
    return xxhash.xxh3_64_intdigest(struct.pack(f"<{len(hashes)}Q", *hashes))


class _Job:
    """The chunks of one call, which the caller and the helpers take a batch at a time."""

    def __init__(self, chunks: list[NDArray[Any]]) -> None:
        self._batches: list[list[NDArray[Any]]] = []
        room = 0
        for chunk in chunks:
            if room <= 0:
                self._batches.append([])
                room = BATCH_BYTES
            self._batches[-1].append(chunk)
            room -= chunk.nbytes
        self._untaken = deque(enumerate(self._batches))
        self._hashes: list[list[int]] = [[] for _ in self._batches]

    def work(self) -> None:
        with suppress(IndexError):  # none is left
            while True:
                number, batch = self._untaken.popleft()
                self._hashes[number] = hash_chunks(batch)

    def finish(self, helpers: int) -> list[int]:
        _pool.invite(self, helpers)
        self.work()
        batches, self._batches = self._batches, []  # a helper that comes late must not keep the arrays alive
        return [each for n, batch in enumerate(batches) for each in self._hashes[n] or hash_chunks(batch)]


class _Pool:
    """Helper threads, which are started when they are first needed."""

    def __init__(self) -> None:
        self.forget()

    def forget(self) -> None:
        self._jobs: SimpleQueue[_Job] = SimpleQueue()
        self._started = 0

    def invite(self, job: _Job, helpers: int) -> None:
        with suppress(RuntimeError):  # no thread can be started at exit, or beyond the system's limit
            while self._started < helpers:
                threading.Thread(target=self._serve, name="headrace-hash", daemon=True).start()
                self._started += 1
        for _ in range(min(helpers, self._started) - self._jobs.qsize()):
            self._jobs.put(job)

    def _serve(self) -> None:
        while True:
            self._jobs.get().work()


_pool = _Pool()
os.register_at_fork(after_in_child=_pool.forget)  # a child has none of its parent's threads
