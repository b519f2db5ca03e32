"""The framing of messages on a byte stream.

A frame is a header, a message in msgpack, and for a Cargo its payload. Each part checks the
next: the header ends in its own CRC and holds the message's hash, and the message holds the
payload's. So no length is trusted, and nothing is decoded or delivered, before it has been checked.
"""

import socket
import struct
from collections import deque
from collections.abc import Callable
from typing import Any, Union
from zlib import crc32

import msgspec
import numpy as np
from xxhash import xxh3_64, xxh3_64_intdigest

from headrace.core.columns import Bytes
from headrace.core.host import NOTHING
from headrace.core.messages import Cargo, Message, all_messages
from headrace.core.native import tasks
from headrace.transport.machine import RAM_BYTES
from headrace.transport.tls import Stream

MAX_MESSAGE_BYTES = 64 << 20
MAX_PAYLOAD_BYTES = RAM_BYTES // 4
STAGING_BYTES = 16 << 10
READ_BYTES = 256 << 10  # small enough to be still in the cache when it is hashed
WRITE_BYTES = 4 << 20
WRITE_BUFFERS = 1024  # the kernel's IOV_MAX

_FIELDS = struct.Struct("<IQQ")  # the message's length, the payload's length, the message's hash
_HEADER = struct.Struct("<IQQI")  # the same, then their CRC
HEADER_BYTES = _HEADER.size
_NO_SIGNAL = int(socket.MSG_NOSIGNAL)

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Union[tuple(all_messages())]).decode  # noqa: UP007


class BadFrame(ConnectionError):
    """The stream cannot be trusted from here on."""


def frame(body: bytes, payload_bytes: int) -> bytes:
    """An encoded message behind its header."""
    fields = _FIELDS.pack(len(body), payload_bytes, xxh3_64_intdigest(body))
    return fields + crc32(fields).to_bytes(4, "little") + body


def wire_bytes(message: Message) -> int:
    """Of its frame, without a payload."""
    return HEADER_BYTES + len(_encode(message))


class Outbox:
    """Frames that the kernel has not taken yet. A buffer is let go as soon as it has."""

    __slots__ = ("buffers", "nbytes")

    def __init__(self) -> None:
        self.buffers: deque[bytes | memoryview] = deque()
        self.nbytes = 0

    def add(self, message: Message, payload: tuple[Any, ...]) -> None:
        body = _encode(message)
        parts, payload_bytes = [], 0
        if payload:
            if not isinstance(message, Cargo):
                raise ValueError(f"a {type(message).__name__} carries no payload")
            parts = [part for part in map(_flat, payload) if part]
            payload_bytes = sum(map(len, parts))
        if len(body) > MAX_MESSAGE_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
            raise ValueError(f"this {type(message).__name__} is too large to send")
        head = frame(body, payload_bytes)
        self.buffers.append(head)
        self.buffers += parts
        self.nbytes += len(head) + payload_bytes

    def write(self, sock: Stream) -> None:
        """Send as much as one system call takes, which may be nothing."""
        buffers = self.buffers
        whole = self.nbytes <= WRITE_BYTES and len(buffers) <= WRITE_BUFFERS
        try:
            sent = sock.sendmsg(buffers if whole else self._front(), (), _NO_SIGNAL)
        except BlockingIOError:
            return
        self.skip(sent)

    def peek(self) -> bytes:
        """A copy of all that is waiting."""
        return b"".join(self.buffers)

    def copy_buffers(self) -> None:
        self.buffers = deque(map(bytes, self.buffers))

    def skip(self, sent: int) -> None:
        """Drop this many bytes from the front, because they have been sent."""
        buffers = self.buffers
        self.nbytes -= sent
        if not self.nbytes:
            buffers.clear()
            return
        while sent >= len(buffers[0]):
            sent -= len(buffers.popleft())
        buffers[0] = memoryview(buffers[0])[sent:]

    def clear(self) -> None:
        self.buffers.clear()
        self.nbytes = 0

    def _front(self) -> list[bytes | memoryview]:
        front: list[bytes | memoryview] = []
        room = WRITE_BYTES
        for buffer in self.buffers:
            front.append(buffer if len(buffer) <= room else memoryview(buffer)[:room])
            room -= len(buffer)
            if room <= 0 or len(front) == WRITE_BUFFERS:
                break
        return front


def _flat(buffer: Any) -> memoryview:
    try:
        return memoryview(buffer).cast("B")
    except (TypeError, ValueError):  # an array that is empty, has gaps, or is of dates, for one
        return buffer.reshape(-1).view(np.uint8).data if buffer.nbytes else memoryview(b"")


class Inbox:
    """Call `read` once, then `pop` until it returns None, and so on.

    Small frames pass through a staging buffer, many to a system call. A payload, or a message too
    large for that buffer, is the *bulk*: it is read straight into its own memory.
    """

    __slots__ = (
        "_bulk",
        "_cargo",
        "_check",
        "_digest",
        "_end",
        "_hash",
        "_missing",
        "_payload_bytes",
        "_staging",
        "_start",
        "whole_payloads",
    )

    def __init__(self) -> None:
        self._staging = memoryview(bytearray(STAGING_BYTES))
        self.whole_payloads = False  # for a socket that blocks: read each payload in one call
        self._start = self._end = 0
        self._bulk: Bytes | None = None
        self._missing: memoryview | None = None  # the part of the bulk that is still to come
        self._hash, self._check = xxh3_64(), 0  # what a long bulk hashes to so far; and any should
        self._digest = 0  # of the bulk, once none is missing
        self._cargo: Cargo | None = None  # whose payload the bulk is; None if it is a message
        self._payload_bytes = 0  # that will follow, if the bulk is a message

    def read(self, sock: Stream) -> int:
        """How many bytes came: 0 at the end of the stream. Raises what the socket raises."""
        staging, missing = self._staging, self._missing
        kept = self._end - self._start
        if kept and self._start:
            staging[:kept] = staging[self._start : self._end]
        self._start, self._end = 0, kept
        if missing is None:
            count = sock.recv_into(staging[kept:] if kept else staging)
            self._end += count
        elif self.whole_payloads:
            assert isinstance(sock, socket.socket)
            count = sock.recv_into(missing, 0, socket.MSG_WAITALL)
            self._filled(missing, count)
        elif len(missing) > READ_BYTES:
            count = sock.recv_into(missing, READ_BYTES)
            self._filled(missing, count)
        else:
            count = sock.recvmsg_into((missing, staging))[0]
            self._end = max(0, count - len(missing))
            self._filled(missing, count - self._end)
        return count

    @property
    def missing_bytes(self) -> int:
        """Of the bulk that has begun, if any."""
        return 0 if self._missing is None else len(self._missing)

    def receiving(self, fd: int) -> tasks.Task[int | OSError]:
        """In place of `read`, a task that reads all the rest of the bulk. Then call `note_received`."""
        assert self._bulk is not None
        return tasks.receiving(fd, self._bulk, len(self._bulk) - self.missing_bytes)

    def note_received(self, digest: int) -> None:
        self._missing, self._digest = None, digest

    def feed(self, frames: bytes) -> None:
        """Take bytes that arrived in the handshake, at most STAGING_BYTES, in place of a first `read`."""
        self._staging[: len(frames)] = frames
        self._end = len(frames)

    def pop(self, place: Callable[[Message, int], Bytes]) -> tuple[Message, Bytes] | None:
        """The next whole frame, verified. Raises BadFrame."""
        if self._bulk is not None:
            return self._pop_bulk(place) if self._missing is None else None
        staging, start = self._staging, self._start
        body_start = start + HEADER_BYTES
        if body_start > self._end:
            return None
        body_bytes, payload_bytes, check, crc = _HEADER.unpack_from(staging, start)
        if crc32(staging[start : start + _FIELDS.size]) != crc:
            raise BadFrame("a frame's header is corrupt")
        if body_bytes > MAX_MESSAGE_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
            raise BadFrame("a frame is larger than the limit")
        stop = body_start + body_bytes
        if stop <= self._end:
            self._start = stop
            body = staging[body_start:stop]
            if xxh3_64_intdigest(body) != check:
                raise BadFrame("a message is corrupt")
            return self._open(body, payload_bytes, place)
        if stop - start > STAGING_BYTES:
            self._start, self._payload_bytes = body_start, payload_bytes
            self._expect(np.empty(body_bytes, np.uint8), check, None)
        return None

    def drop_bulk(self) -> None:
        """Let go of a half-read payload. Nothing may be read after this."""
        self._bulk = self._missing = self._cargo = None

    def _open(
        self, body: memoryview, payload_bytes: int, place: Callable[[Message, int], Bytes]
    ) -> tuple[Message, Bytes] | None:
        try:
            message = _decode(body)
        except (msgspec.DecodeError, ValueError, OverflowError, RecursionError):
            raise BadFrame("a message is not of this protocol") from None
        if isinstance(message, Cargo):
            target = place(message, payload_bytes)
            assert target.nbytes == payload_bytes
            self._expect(target, message.check, message)
            return self._pop_bulk(place) if self._missing is None else None
        if payload_bytes:
            raise BadFrame("a payload came with a message that carries none")
        return message, NOTHING

    def _expect(self, bulk: Bytes, check: int, cargo: Cargo | None) -> None:
        self._bulk, self._check, self._cargo = bulk, check, cargo
        missing = bulk.data
        if len(missing) > READ_BYTES:
            self._hash.reset()
        count = min(len(missing), self._end - self._start)
        missing[:count] = self._staging[self._start : self._start + count]
        self._start += count
        self._filled(missing, count)

    def _filled(self, missing: memoryview, count: int) -> None:
        """A long bulk is hashed as it comes, and a short one at once when it is whole."""
        assert self._bulk is not None
        if is_long := len(self._bulk) > READ_BYTES:
            self._hash.update(missing[:count])
        if count < len(missing):
            self._missing = missing[count:]
        else:
            self._missing = None
            self._digest = self._hash.intdigest() if is_long else xxh3_64_intdigest(self._bulk.data)

    def _pop_bulk(self, place: Callable[[Message, int], Bytes]) -> tuple[Message, Bytes] | None:
        bulk, cargo = self._bulk, self._cargo
        assert bulk is not None
        self._bulk = self._cargo = None
        if self._digest != self._check:
            raise BadFrame("a message is corrupt" if cargo is None else "a payload is corrupt")
        return self._open(bulk.data, self._payload_bytes, place) if cargo is None else (cargo, bulk)
