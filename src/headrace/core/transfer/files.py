"""Transfers an immutable file over a link, in chunks, so that no event loop is held for long."""

from collections.abc import Callable

import numpy as np
import xxhash

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import FileChunk, Message, Unavailable, WantFile
from headrace.core.stored.records import FileRef

CHUNK_BYTES = 4 << 20
SILENCE_S = 3.0
SLOWEST_BYTES_PER_S = 20e6  # of a disk that still counts as working
LOOK_EVERY_S = 0.25


def send_file(host: Host, link: Link, file: FileRef, data: Bytes, offset: int = 0) -> None:
    chunk = data[offset : offset + CHUNK_BYTES]
    link.send(FileChunk(checksum(chunk), file, offset), chunk)
    if offset + CHUNK_BYTES < len(data):
        host.after(0.001, lambda: send_file(host, link, file, data, offset + CHUNK_BYTES))


def transfer_time_s(nbytes: int) -> float:
    """A transfer that stands still for this long has failed. Until then, a disk may be at work."""
    return SILENCE_S + 2 * nbytes / SLOWEST_BYTES_PER_S


class Standstill:
    """Detects a transfer that has stalled.

    One that still moves never fails, since another try would be no faster.
    """

    def __init__(self, link: Link, clock: Callable[[], float], limit_s: float) -> None:
        self._link, self._clock, self.limit_s = link, clock, limit_s
        self._mark, self._moved_at = (link.received, link.backlog), clock()

    def too_long(self) -> bool:
        """Ask often."""
        if (mark := (self._link.received, self._link.backlog)) != self._mark:
            self._mark, self._moved_at = mark, self._clock()
        return self._clock() - self._moved_at > self.limit_s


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


class Transfer(Receiver):
    """A link of its own for one file. If that stands still too long, a subclass hears that it is down."""

    def __init__(self, host: Host, address: str, file: FileRef, link: Link | None = None) -> None:
        """`link` is one to that address on which an earlier transfer has ended."""
        self._host = host
        self._link = link or host.dial(address, self)
        self._link.receiver = self
        self._standstill: Standstill | None = Standstill(self._link, host.now, transfer_time_s(file.nbytes))
        host.after(LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        if self._standstill and self._standstill.too_long():
            self.on_down(self._link)
        elif self._standstill:
            self._host.after(LOOK_EVERY_S, self._look)

    def _hang_up(self) -> None:
        self._release().close()

    def _release(self) -> Link:
        link, self._standstill = self._link, None
        del self._link  # which refers to this, and would make a cycle for every segment
        return link


class Download(Transfer):
    """Asks one keeper for a file. `done` gets it, or None and whether the keeper said that it has none."""

    def __init__(
        self, host: Host, address: str, file: FileRef, done: Callable[[Bytes | None, bool], None]
    ) -> None:
        super().__init__(host, address, file)
        self._done = done
        self._assembly: Assembly | None = Assembly(file)
        self._link.send(WantFile(file))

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
            self._hang_up()
            self._done(data, denied)
