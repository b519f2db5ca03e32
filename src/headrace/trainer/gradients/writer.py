"""Writes one gradient into its vector, a few parameters at a time, and can tell later if it has changed.

Only a gradient's content shows whether it has changed. Edits through `.data` or NumPy, and a GradScaler's
`unscale_`, leave a tensor's version counter as it was, while clipping that scales by 1.0 advances it. So each
chunk is hashed while it is in cache for the copy, and is hashed again at `step`.
"""

from collections.abc import Iterable, Iterator
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from headrace.core.native.hashing import hash_array, hash_arrays
from headrace.trainer.gradients.gradients import Gradients

CHUNK = 1 << 17  # values; they must still be in the core's own cache when they are read for the second time
CHECK_BYTES = 64 << 20  # at a time, because sparse, narrow and strided gradients are copied to be hashed


class GradientWriter(Protocol):
    """It serves one gradient. Parameters are named by their numbers, and a range is one of values.

    Each range is yielded once, when it is in the vector and known to be finite, and is never written again.
    """

    finite: bool  # False if a gradient of the latest `stream` or `finish` was not

    def probe(self, number: int) -> None:
        """Remember this parameter's gradient as it is now, and write nothing."""

    def stream(self, numbers: Iterable[int], vector: NDArray[Any], samples: int) -> Iterator[range]:
        """Write these gradients times `samples`, and remember them. It stops at one that is not finite."""

    def landed(self, wait: bool) -> Iterator[range]:
        """Of the copies that `stream` left under way, those that have ended; with `wait`, all."""

    def is_copying(self) -> bool: ...

    def finish(self, vector: NDArray[Any], samples: int) -> Iterator[range]:
        """Write all the values that have not been yielded yet."""

    def has_remembered(self) -> bool: ...

    def is_unchanged(self) -> bool:
        """Whether `.grad` still holds all that was remembered."""


class HostWriter:
    def __init__(self, gradients: Gradients) -> None:
        self._gradients = gradients
        self._done = [0] * len(gradients.parameters)  # how many of each one's values have been written
        self._hashes: dict[int, list[int] | None] = {}  # of each one's first chunks; None for no gradient
        self._seed = gradients.new_seed()
        self.finite = True

    def probe(self, number: int) -> None:
        chunks = self._chunks_of(number)
        self._hashes[number] = None if chunks is None else hash_arrays(chunks)

    def stream(self, numbers: Iterable[int], vector: NDArray[Any], samples: int) -> Iterator[range]:
        return self._write(numbers, vector, samples, remember=True)

    def landed(self, wait: bool) -> Iterator[range]:
        return iter(())

    def is_copying(self) -> bool:
        return False

    def finish(self, vector: NDArray[Any], samples: int) -> Iterator[range]:
        # Last first, as a backward pass goes: the other trainers' hooks have sent those pieces already.
        return self._write(reversed(range(len(self._done))), vector, samples, remember=False)

    def has_remembered(self) -> bool:
        return bool(self._hashes)

    def is_unchanged(self) -> bool:
        chunks: list[NDArray[Any]] = []
        expected: list[int] = []
        for number, hashes in self._hashes.items():
            now = self._chunks_of(number)
            if (now is None) != (hashes is None):
                return False
            if now and hashes:
                chunks += now[: len(hashes)]
                expected += hashes
            if len(chunks) * CHUNK * self._gradients.dtype.itemsize >= CHECK_BYTES:
                if hash_arrays(chunks) != expected:
                    return False
                chunks, expected = [], []
        return hash_arrays(chunks) == expected

    def _write(
        self, numbers: Iterable[int], vector: NDArray[Any], samples: int, remember: bool
    ) -> Iterator[range]:
        gradients, self.finite = self._gradients, True
        for number in numbers:
            place, done = gradients.places[number], self._done[number]
            if done == len(place):
                continue
            if (chunks := self._chunks_of(number)) is None:
                gradients.values_in(vector)[gradients.entries(place[done:])] = 0
                if remember:
                    self._hashes[number] = None
                self._done[number] = len(place)
                yield place[done:]
                continue
            for chunk in chunks[done // CHUNK :]:
                part = place[done : done + len(chunk)]
                if not gradients.write(chunk, samples, vector, part.start, self._seed):
                    self.finite = False
                    return
                if remember:
                    self._hashes[number] = [*(self._hashes.get(number) or ()), hash_array(chunk)]
                done = self._done[number] = done + len(chunk)
                yield part

    def _chunks_of(self, number: int) -> list[NDArray[Any]] | None:
        if (grad := self._gradients.dense(number)) is None:
            return None
        flat = np.ascontiguousarray(grad.numpy(force=True)).reshape(-1)
        return [flat[at : at + CHUNK] for at in range(0, len(flat), CHUNK)]
