"""Writes one gradient into its vector, a few parameters at a time, and can tell later if it has changed.

Only a gradient's content shows whether it has changed. Edits through `.data` or NumPy, and a GradScaler's
`unscale_`, leave a tensor's version counter as it was, while clipping that scales by 1.0 advances it. So each
chunk is hashed while it is in cache for the copy, and is hashed again at `step`.

The gradients of small parameters that are neighbours in the vector are joined into one chunk: a *stretch*.
"""

from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from headrace.core.native.hashing import hash_array, hash_arrays
from headrace.trainer import small_tensors
from headrace.trainer.gradients.gradients import Gradients

CHUNK = 1 << 17  # values; they must still be in the core's own cache when they are read for the second time
SMALL_VALUES = small_tensors.LARGE_BYTES // 4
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
        self._hashes: dict[range, list[int] | None] = {}  # of a stretch's first chunks; None for no gradient
        self._seed = gradients.new_seed()
        self.finite = True

    def probe(self, number: int) -> None:
        chunks = self._chunks_of(stretch := range(number, number + 1))
        self._hashes[stretch] = None if chunks is None else hash_arrays(chunks)

    def stream(self, numbers: Iterable[int], vector: NDArray[Any], samples: int) -> Iterator[range]:
        return self._write(sorted(numbers, reverse=True), vector, samples, remember=True)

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
        for stretch, hashes in self._hashes.items():
            now = self._chunks_of(stretch)
            if (now is None) != (hashes is None):
                return False
            if now and len(stretch) > 1:  # the next one is joined in the same room
                if hash_arrays(now) != hashes:
                    return False
            elif now and hashes:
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
        gradients, places, self.finite = self._gradients, self._gradients.places, True
        for stretch in self._stretches_in(numbers):
            place, done = range(places[stretch[0]].start, places[stretch[-1]].stop), self._done[stretch[0]]
            if (chunks := self._chunks_of(stretch)) is None:
                gradients.values_in(vector)[gradients.entries(place[done:])] = 0
                if remember:
                    self._hashes[stretch] = None
                self._note_done(stretch, len(place))
                yield place[done:]
                continue
            for chunk in chunks[done // CHUNK :]:
                part = place[done : done + len(chunk)]
                if not gradients.write(chunk, samples, vector, part.start, self._seed):
                    self.finite = False
                    return
                if remember:
                    self._hashes[stretch] = [*(self._hashes.get(stretch) or ()), hash_array(chunk)]
                self._note_done(stretch, done := done + len(chunk))
                yield part

    def _note_done(self, stretch: range, values: int) -> None:
        """A stretch of several is written at once, so each of them then has all of its own."""
        self._done[stretch.start : stretch.stop] = [values] * len(stretch)

    def _stretches_in(self, descending: Iterable[int]) -> Iterator[range]:
        """Of the parameters that are not done. One that is large or has no gradient is alone in its own."""
        places, grad_of = self._gradients.places, self._gradients.grad_of
        start = stop = 0
        for number in descending:
            if self._done[number] >= (values := len(places[number])):
                continue
            is_small = values < SMALL_VALUES and grad_of(number) is not None
            if is_small and number == start - 1 and places[stop - 1].stop - places[number].start <= CHUNK:
                start = number
                continue
            if stop:
                yield range(start, stop)
            start, stop = (number, number + 1) if is_small else (0, 0)
            if not is_small:
                yield range(number, number + 1)
        if stop:
            yield range(start, stop)

    def _chunks_of(self, stretch: range) -> list[NDArray[Any]] | None:
        """None if one of them has no gradient."""
        flat = self._joined(stretch) if len(stretch) > 1 else self._values_of(stretch[0])
        return None if flat is None else [flat[at : at + CHUNK] for at in range(0, len(flat), CHUNK)]

    @cached_property
    def _room(self) -> NDArray[Any]:
        """For the stretch that was last joined."""
        return np.empty(CHUNK, self._gradients.dtype)

    def _joined(self, stretch: range) -> NDArray[Any] | None:
        gradients, bounds = self._gradients, self._gradients.bounds[stretch.start : stretch.stop]
        flat = self._room[: bounds[-1, 1] - bounds[0, 0]]
        if gradients.blocks:  # there are gaps between them
            flat.fill(0)
        for at in small_tensors.join(flat, [*map(gradients.grad_of, stretch)], bounds):
            if (values := self._values_of(stretch[at])) is None:
                return None
            flat[slice(*bounds[at] - bounds[0, 0])] = values
        return flat

    def _values_of(self, number: int) -> NDArray[Any] | None:
        grad = self._gradients.dense(number)
        return None if grad is None else np.ascontiguousarray(grad.numpy(force=True)).reshape(-1)
