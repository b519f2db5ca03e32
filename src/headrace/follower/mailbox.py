"""How weights get from a follower's process to the program that started it, with neither waiting.

A file lies in nameless memory, whose descriptor goes with a `Delivery` on a pair of sockets. The sender holds
both ends, and takes back what the program has not read. So only the newest waits there.
"""

import mmap
import os
import socket
import weakref
from contextlib import suppress

import msgspec
import numpy as np

from headrace.core.columns import Bytes
from headrace.core.messages import Standing

MOST_BYTES = 1 << 16


class Delivery(msgspec.Struct):
    """All that the follower knows."""

    version: int = -1
    nbytes: int = 0
    standing: Standing = msgspec.field(default_factory=Standing)
    has_ended: bool = False
    warning: str = ""  # why it is waiting, or has ended without the run's last weights


class Postbox:
    def __init__(self, own_fd: int, programs_fd: int) -> None:
        self._own, self._programs = socket.socket(fileno=own_fd), socket.socket(fileno=programs_fd)
        self._fds: dict[int, int] = {}  # by the id of each array that is alive

    def allocate(self, nbytes: int) -> Bytes:
        fd = os.memfd_create("headrace-weights")
        os.ftruncate(fd, nbytes)
        data = np.frombuffer(mmap.mmap(fd, nbytes), np.uint8)
        self._fds[id(data)] = fd
        weakref.finalize(data, lambda key: os.close(self._fds.pop(key)), id(data))
        return data

    def post(self, delivery: Delivery, data: Bytes | None) -> None:
        """`data` is what `allocate` gave, and must not change any more."""
        with suppress(BlockingIOError):
            self._programs.recv(MOST_BYTES, socket.MSG_DONTWAIT)  # the kernel closes its descriptor
        socket.send_fds(
            self._own, [msgspec.msgpack.encode(delivery)], [] if data is None else [self._fds[id(data)]]
        )


def collect(programs: socket.socket) -> tuple[Delivery, int | None] | None:
    """With a descriptor, which the caller must close. Raises EOFError once the sender has gone."""
    flags, room = socket.MSG_DONTWAIT | socket.MSG_CMSG_CLOEXEC, socket.CMSG_SPACE(4)
    try:
        encoded, attached, _, _ = programs.recvmsg(MOST_BYTES, room, flags)
    except BlockingIOError:
        return None
    if not encoded:
        raise EOFError
    fd = memoryview(attached[0][2]).cast("i")[0] if attached else None
    return msgspec.msgpack.decode(encoded, type=Delivery), fd
