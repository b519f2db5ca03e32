"""How weights get from a follower's process to the program that started it, with neither waiting.

A file lies in nameless memory, whose descriptor goes with a `Delivery` on a pair of sockets. The sender holds
both ends, and takes back what the program has not read. So only the newest waits there.

New memory costs more than all the rest of a transfer, so it is used again. Each descriptor that is sent holds
a shared lock on the file, which the kernel lifts once no process has it open or mapped.
"""

import fcntl
import mmap
import os
import socket
import weakref
from collections import deque
from contextlib import suppress

import msgspec
import numpy as np

from headrace.core.columns import Bytes
from headrace.core.messages import Standing

MOST_BYTES = 1 << 16  # of a message
GRAIN_BYTES = 1 << 16  # of a room, since files differ by a few bytes
MOST_SPARES = 2
MAPPED_FROM_BYTES = 4 << 20  # a smaller file is copied, so that keeping thousands takes no descriptors


class Delivery(msgspec.Struct):
    """All that the follower knows."""

    version: int = -1
    nbytes: int = 0
    standing: Standing = msgspec.field(default_factory=Standing)
    has_ended: bool = False
    warning: str = ""  # why it is waiting, or has ended without the run's last weights


class _Room:
    def __init__(self, nbytes: int) -> None:
        self._fd = os.memfd_create("headrace-weights")
        weakref.finalize(self, os.close, self._fd)
        os.ftruncate(self._fd, nbytes)
        self.memory = mmap.mmap(self._fd, nbytes)

    def lend(self) -> int:
        fd = os.open(f"/proc/self/fd/{self._fd}", os.O_RDONLY)
        fcntl.flock(fd, fcntl.LOCK_SH)
        return fd

    @property
    def is_lent(self) -> bool:
        try:
            fcntl.flock(self._fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        fcntl.flock(self._fd, fcntl.LOCK_UN)
        return False


class Postbox:
    def __init__(self, own_fd: int, programs_fd: int) -> None:
        self._own, self._programs = socket.socket(fileno=own_fd), socket.socket(fileno=programs_fd)
        self._rooms: dict[int, _Room] = {}  # by the id of each array that is alive
        self._spares: deque[_Room] = deque(maxlen=MOST_SPARES)

    def allocate(self, nbytes: int) -> Bytes:
        """Any thread may call it."""
        room_bytes = nbytes + -nbytes % GRAIN_BYTES
        room = self._spare(room_bytes) or _Room(room_bytes)
        data = np.frombuffer(room.memory, np.uint8, nbytes)
        self._rooms[id(data)] = room
        weakref.finalize(data, lambda key: self._spares.append(self._rooms.pop(key)), id(data))
        return data

    def post(self, delivery: Delivery, data: Bytes | None) -> None:
        """`data` is what `allocate` gave, and must not change any more."""
        fds = [] if data is None else [self._rooms[id(data)].lend()]
        with suppress(BlockingIOError):
            self._programs.recv(MOST_BYTES, socket.MSG_DONTWAIT)  # the kernel closes its descriptor
        socket.send_fds(self._own, [msgspec.msgpack.encode(delivery)], fds)
        for fd in fds:
            os.close(fd)

    def _spare(self, nbytes: int) -> _Room | None:
        with suppress(IndexError):  # another thread took the last
            for _ in range(len(self._spares)):
                room = self._spares.popleft()
                if len(room.memory) == nbytes and not room.is_lent:
                    return room
                self._spares.append(room)
        return None


def collect(programs: socket.socket) -> tuple[Delivery, int | None] | None:
    """With a descriptor, for `contents` or to be closed. Raises EOFError once the sender has gone."""
    flags, room = socket.MSG_DONTWAIT | socket.MSG_CMSG_CLOEXEC, socket.CMSG_SPACE(4)
    try:
        encoded, attached, _, _ = programs.recvmsg(MOST_BYTES, room, flags)
    except BlockingIOError:
        return None
    if not encoded:
        raise EOFError
    fd = memoryview(attached[0][2]).cast("i")[0] if attached else None
    return msgspec.msgpack.decode(encoded, type=Delivery), fd


def contents(fd: int, nbytes: int) -> Bytes:
    """Closes the descriptor. The array is the caller's own, though a large one is copied only on a write."""
    try:
        data = np.frombuffer(mmap.mmap(fd, nbytes, access=mmap.ACCESS_COPY), np.uint8)
    finally:
        os.close(fd)
    return data if nbytes >= MAPPED_FROM_BYTES else data.copy()
