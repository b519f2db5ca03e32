"""Copies one share of a replica's state out on a thread, while the loop computes its next gradient.

The state stands still from one update to the next, unless the loop changes it, if only for a moment. So the
tensors are hashed before the loop runs again, and the thread hashes what it reads once more: a share is given
out only if the two agree (C1).
"""

import threading

import numpy as np

from headrace.core.chunks import Share, ShareWriter
from headrace.core.columns import Bytes
from headrace.core.hashing import CHUNK_BYTES, combine, hash_chunk
from headrace.wire.snapshot import Image

THREAD_FROM_BYTES = 4 << 20  # less is copied in about the time that starting a thread takes


class ShareCopy:
    """Implements `interfaces.Saving`."""

    def __init__(self, image: Image, share: Share, room: Bytes) -> None:
        self.nbytes = image.nbytes
        self._checksum: int | None = None
        self._thread: threading.Thread | None = None
        if share.room(self.nbytes) > len(room):
            return
        writer = ShareWriter(share, self.nbytes, room)
        if self.nbytes >= THREAD_FROM_BYTES:
            thread = threading.Thread(
                target=self._copy, args=(image, writer), name="headrace-save", daemon=True
            )
            try:
                thread.start()
            except RuntimeError:  # no thread can be started at exit, or beyond the system's limit
                pass
            else:
                self._thread = thread
                return
        self._copy(image, writer)

    def done(self) -> bool:
        return self._thread is None or not self._thread.is_alive()

    def wait(self) -> int | None:
        if self._thread:
            self._thread.join()
        return self._checksum

    def _copy(self, image: Image, writer: ShareWriter) -> None:
        writer.add(np.frombuffer(image.header, np.uint8))
        scratch = np.empty(min(CHUNK_BYTES, self.nbytes), np.uint8)
        for array, expected in zip(image.arrays, image.hashes, strict=True):
            hashes = []
            for at in range(0, max(len(array), 1), CHUNK_BYTES):
                # Each byte is read once, so what is checked is what is kept.
                piece = scratch[: min(CHUNK_BYTES, len(array) - at)]
                piece[:] = array[at : at + CHUNK_BYTES]
                hashes.append(hash_chunk(piece))
                writer.add(piece)
            if combine(hashes) != expected:
                return
        self._checksum = writer.checksum()
