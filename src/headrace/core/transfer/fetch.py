"""Reads a snapshot's file from those who hold its shares, a few chunks at a time (see `chunks.py`).

Keepers store checkpoints with this, and stagers get a joiner's snapshot. The reader asks for each chunk, so a
slow disk slows only its own transfer, and no more than a window of chunks is ever in its memory.
"""

from collections.abc import Callable
from typing import Literal

import xxhash

from headrace.core.columns import Bytes
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import FileChunk, Message, WantChunk
from headrace.core.stored.records import FileRef
from headrace.core.transfer import files
from headrace.core.transfer.chunks import chunk_at, chunk_bytes

WINDOW = 12  # chunks that have been asked for, and that the caller has not finished with

# "denied": a source has no such file, or a wrong one. "broken": a link went down or stood still.
Outcome = Literal["whole", "denied", "broken"]


class Fetch(Receiver):
    def __init__(
        self,
        host: Host,
        file: FileRef,
        links: list[Link],
        take: Callable[[Bytes], None],
        done: Callable[[Outcome], None],
    ) -> None:
        """Takes over the links, which lead to the shares in order.

        `take` is given the chunks in order, and must be followed by a call of `taken` for each. They can be
        trusted only once `done` has been told "whole".
        """
        self._host, self._file, self.links = host, file, links
        self._callbacks: tuple[Callable[[Bytes], None], Callable[[Outcome], None]] | None = take, done
        self._size = chunk_bytes(file.nbytes)
        self._asked = self._given = 0  # offsets in the file
        self._early: dict[int, Bytes] = {}
        self._checksum = xxhash.xxh3_64()
        self._mark = 0, 0
        self.still_s = 0.0  # for how long nothing has come of the chunk that is needed next
        for link in links:
            link.receiver = self
        for _ in range(WINDOW):
            self._ask()
        host.after(files.LOOK_EVERY_S, self._look)

    def taken(self) -> None:
        self._ask()

    def cancel(self) -> None:
        """The caller hears nothing more."""
        for link in self.links:
            link.close()
        self.links, self._early, self._callbacks = [], {}, None

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        file = self._file
        if not (
            isinstance(message, FileChunk)
            and message.file == file
            and self._given <= message.offset < self._asked
            and 0 < len(payload) == chunk_at(file.nbytes, message.offset)
        ):
            return self._end("denied")
        self._early[message.offset] = payload
        while self._callbacks and (chunk := self._early.pop(self._given, None)) is not None:
            self._given += len(chunk)
            self._checksum.update(chunk.data)
            self._callbacks[0](chunk)
        if self._given < file.nbytes:
            return
        if self._checksum.intdigest() != file.digest:  # C2: chunks of different files never pass for one
            return self._end("denied")
        self._end("whole")

    def on_down(self, link: Link) -> None:
        self._end("broken")

    def _source_of(self, offset: int) -> Link:
        return self.links[offset // self._size % len(self.links)]

    def _ask(self) -> None:
        if self.links and self._asked < self._file.nbytes:
            self._source_of(self._asked).send(WantChunk(self._file, self._asked))
            self._asked += self._size

    def _look(self) -> None:
        """Counts looks rather than time, so that a process that wakes from a pause blames no source."""
        if not self.links:
            return
        mark = self._given, self._source_of(self._given).received
        waits = self._given < self._asked and mark == self._mark
        self._mark, self.still_s = mark, self.still_s + files.LOOK_EVERY_S if waits else 0.0
        if self.still_s > files.transfer_time_s(self._size):
            return self._end("broken")
        self._host.after(files.LOOK_EVERY_S, self._look)

    def _end(self, outcome: Outcome) -> None:
        if callbacks := self._callbacks:
            self.cancel()
            callbacks[1](outcome)
