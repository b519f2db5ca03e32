"""Writes one share of a state that is on a GPU, through a small window of pinned memory.

A file begins with a checksum of its tensors, so they cross the bus twice. That is many times faster than one
copy into fresh pages, and the host never holds the state. It all happens on the loop's thread: another thread
that waited for the GPU would spoil a CUDA graph that the loop is capturing.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from torch import Tensor

from headrace.core.columns import Bytes
from headrace.core.native.hashing import CHUNK_BYTES, chunks_of, combine, hash_arrays
from headrace.core.transfer.chunks import Share, ShareWriter
from headrace.storage import snapshot
from headrace.trainer.cuda import fast
from headrace.trainer.cuda.words import has_own_memory, words_of

WINDOW_BYTES = 64 * CHUNK_BYTES


class DeviceSaving:
    """Implements `interfaces.Saving`. It is done once it has started."""

    def __init__(self, text: bytes, tensors: list[Tensor], share: Share, room: Bytes) -> None:
        self._tensors, self._share, self._room = tensors, share, room
        size, is_pinned = min(WINDOW_BYTES, max(t.nbytes for t in tensors)), any(t.is_cuda for t in tensors)
        self._window = torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=is_pinned)
        self._hashes = [self._read(tensor) for tensor in tensors]
        self._header, self._order = snapshot.header_of(text, tensors, self._hashes)
        self.nbytes = len(self._header) + sum(tensor.nbytes for tensor in tensors)
        self._checksum: int | None = None

    @classmethod
    def of(cls, tree: Any, share: Share, room: Bytes) -> "DeviceSaving | None":
        """None for a state that is better saved as on a CPU."""
        text, tensors = snapshot.flatten(tree, canonical=False)
        is_fit = any(map(fast.is_on_a_gpu, tensors)) and all(map(has_own_memory, tensors))
        return cls(text, tensors, share, room) if is_fit and fast.is_on("saves") else None

    def start(self) -> None:
        """A share is given out only if both readings agree (C1)."""
        if self._share.room(self.nbytes) <= len(self._room):
            writer = ShareWriter(self._share, self.nbytes, self._room)
            writer.add(np.frombuffer(self._header, np.uint8))
            if all(self._read(self._tensors[n], writer) == self._hashes[n] for n in self._order):
                self._checksum = writer.checksum()

    def done(self) -> bool:
        return True

    def wait(self) -> int | None:
        return self._checksum

    def cancel(self) -> None:
        pass

    def _read(self, tensor: Tensor, writer: ShareWriter | None = None) -> int:
        """Returns its hash."""
        hashes = []
        for piece in self._pieces(tensor):
            hashes += hash_arrays(chunks_of(piece))
            if writer:
                writer.add(piece)
        return combine(hashes)

    def _pieces(self, tensor: Tensor) -> Iterator[Bytes]:
        octets = words_of(tensor, torch.uint8)
        for at in range(0, max(len(octets), 1), WINDOW_BYTES):
            part = octets[at : at + WINDOW_BYTES]
            yield self._window[: len(part)].copy_(part).numpy()
