"""Copies one share of a replica's state out on a thread, while the loop computes its next gradient.

The state stands still from one update to the next, unless the loop changes it, if only for a moment. So the
tensors are hashed before the loop runs again, and the thread hashes what it reads once more: a share is given
out only if the two agree (C1).
"""

import threading
from collections.abc import Callable
from contextlib import suppress

import numpy as np

from headrace.core.columns import Bytes
from headrace.core.native.hashing import CHUNK_BYTES, combine, hash_chunk
from headrace.core.transfer.chunks import Share, ShareWriter
from headrace.storage.snapshot import Image

THREAD_FROM_BYTES = 4 << 20  # less is copied in about the time that starting a thread takes


def run_beside(save: Callable[[], None], nbytes: int) -> None:
    if nbytes >= THREAD_FROM_BYTES:
        with suppress(RuntimeError):  # no thread can be started at exit, or beyond the system's limit
            return threading.Thread(target=save, name="headrace-save", daemon=True).start()
    save()


class ShareCopy:
    """Implements `interfaces.Saving`."""

    def __init__(self, image: Image, share: Share, room: Bytes) -> None:
        self.nbytes, self._image = image.nbytes, image
        self._writer = ShareWriter(share, self.nbytes, room) if share.room(self.nbytes) <= len(room) else None
        self._checksum: int | None = None
        self._writing = threading.Lock()
        self._ended = threading.Event()  # not `Thread.join`, which Ctrl-C can leave believing that it ended

    def start(self) -> None:
        run_beside(self._run, self.nbytes)

    def done(self) -> bool:
        return self._ended.is_set()

    def wait(self) -> int | None:
        self._ended.wait()
        return self._checksum

    def cancel(self) -> None:
        with self._writing:
            self._writer = None

    def _run(self) -> None:
        try:
            if self._copy() and (writer := self._writer):
                self._checksum = writer.checksum()
        finally:
            self._ended.set()

    def _copy(self) -> bool:
        image, scratch = self._image, np.empty(min(CHUNK_BYTES, self.nbytes), np.uint8)
        if not self._write(np.frombuffer(image.header, np.uint8)):
            return False
        for array, expected in zip(image.arrays, image.hashes, strict=True):
            hashes = []
            for at in range(0, max(len(array), 1), CHUNK_BYTES):
                # Each byte is read once, so what is checked is what is kept.
                piece = scratch[: min(CHUNK_BYTES, len(array) - at)]
                piece[:] = array[at : at + CHUNK_BYTES]
                hashes.append(hash_chunk(piece))
                if not self._write(piece):
                    return False
            if combine(hashes) != expected:
                return False
        return True

    def _write(self, piece: Bytes) -> bool:
        with self._writing:
            if self._writer:
                self._writer.add(piece)
            return self._writer is not None
