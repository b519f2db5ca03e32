"""Moving an immutable file over a link, in chunks, so that no event loop is held for long."""

from collections.abc import Callable

import numpy as np
import xxhash

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import FileChunk, Message, Unavailable, WantFile
from headrace.core.records import FileRef

CHUNK_BYTES = 4 << 20
SILENCE_S = 3.0
SLOWEST_BYTES_PER_S = 20e6  # of a disk or network that still counts as working


def send_file(host: Host, link: Link, file: FileRef, data: Bytes, offset: int = 0) -> None:
    chunk = data[offset : offset + CHUNK_BYTES]
    link.send(FileChunk(checksum(chunk), file, offset), chunk)
    if offset + CHUNK_BYTES < len(data):
        host.after(0.001, lambda: send_file(host, link, file, data, offset + CHUNK_BYTES))


def transfer_time_s(nbytes: int) -> float:
    """After this long, a transfer has failed."""
    return SILENCE_S + 2 * nbytes / SLOWEST_BYTES_PER_S


class Assembly:
    """Puts a file's chunks together."""

    def __init__(self, file: FileRef) -> None:
        self.file = file
        self.data: Bytes = np.empty(file.nbytes, np.uint8)
        self._filled = 0
        self._digest = xxhash.xxh3_64()

    def add(self, chunk: FileChunk, payload: Bytes) -> bool:
        """True once the file is whole. Raises ValueError if it is not the file that it should be."""
        if (chunk.file, chunk.offset) != (self.file, self._filled):
            raise ValueError("a chunk is out of place")
        self.data[self._filled : self._filled + len(payload)] = payload
        self._digest.update(payload.data)
        self._filled += len(payload)
        if self._filled < self.file.nbytes:
            return False
        if self._digest.intdigest() != self.file.digest:
            raise ValueError("the file does not match its digest")
        return True


class Download(Receiver):
    """Asks one keeper for a file. `done` gets it, or None and whether the keeper said that it has none."""

    def __init__(
        self, host: Host, address: str, file: FileRef, done: Callable[[Bytes | None, bool], None]
    ) -> None:
        self._done = done
        self._assembly: Assembly | None = Assembly(file)
        self._link = host.dial(address, self)
        self._link.send(WantFile(file))
        host.after(transfer_time_s(file.nbytes), self._end)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if not isinstance(message, FileChunk) or self._assembly is None:
            return self._end(denied=isinstance(message, Unavailable))
        try:
            whole = self._assembly.add(message, payload)
        except ValueError:
            return self._end()
        if whole:
            self._end(self._assembly.data)

    def on_down(self, link: Link) -> None:
        self._end()

    def _end(self, data: Bytes | None = None, denied: bool = False) -> None:
        if self._assembly is not None:
            self._assembly = None
            self._link.close()
            self._done(data, denied)
