"""How weights get from a follower's process to the program that started it, with neither waiting.

A file lies in nameless memory, whose descriptor goes with a `Delivery` on a pair of sockets. The sender holds
both ends, and takes back what the program has not read. So only the newest waits there.

New memory costs more than all the rest of a transfer, so it is used again. Each descriptor that is sent holds
a shared lock on the file, which the kernel lifts once no process has it open or mapped.

Another follower on the machine opens the same memory through /proc, and locks it likewise. It may come after
the owner has given up on it. So the memory ends in a stamp, which changes, under the lock, with each new use.
"""

import fcntl
import mmap
import os
import socket
import weakref
from collections import deque
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from headrace.core import memory_files
from headrace.core.columns import Bytes
from headrace.core.messages import LentFile, Standing
from headrace.core.stored.records import FileRef
from headrace.transport.machine import limiting_cgroups

MOST_BYTES = 1 << 16  # of a message
GRAIN_BYTES = 1 << 16  # of a room, since files differ by a few bytes
MOST_SPARES = 2
ROOM_NAME, STAMP_BYTES = "headrace-weights", 7
MAPPED_FROM_BYTES = 4 << 20  # a smaller file is copied, so that keeping thousands takes no descriptors


class Delivery(msgspec.Struct):
    """All that the follower knows."""

    version: int = -1
    nbytes: int = 0
    standing: Standing = msgspec.field(default_factory=Standing)
    has_ended: bool = False
    warning: str = ""  # why it is waiting, or has ended without the run's last weights


class _Room:
    def __init__(self, fd: int, new_bytes: int = 0) -> None:
        """It takes the descriptor over. Without `new_bytes` that is another's memory, which it only reads."""
        self.fd = fd
        weakref.finalize(self, os.close, fd)
        if new_bytes:
            os.ftruncate(fd, new_bytes)
            self.memory = mmap.mmap(fd, new_bytes)
            self._stamp_anew()  # without the lock, which a late borrower of this descriptor may hold
        else:
            fcntl.flock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)  # I10: a follower keeps what it has borrowed
            self.memory = mmap.mmap(fd, 0, access=mmap.ACCESS_READ)

    @property
    def stamp(self) -> int:
        return int.from_bytes(self.memory[-STAMP_BYTES:])

    def lend(self) -> int:
        fd = os.open(f"/proc/self/fd/{self.fd}", os.O_RDONLY)
        fcntl.flock(fd, fcntl.LOCK_SH)  # I10: a follower's program keeps the weights that it was given
        return fd

    def renew(self) -> bool:
        """For another file, unless somebody still has this one."""
        try:
            fcntl.flock(self.fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        self._stamp_anew()  # I10: a follower that borrows too late gets nothing
        fcntl.flock(self.fd, fcntl.LOCK_UN)
        return True

    def _stamp_anew(self) -> None:
        self.memory[-STAMP_BYTES:] = os.urandom(STAMP_BYTES)


def _machine() -> int:
    """As in Follow. A container, and each user, counts as a machine.

    So does a job with a limit on its memory. Pages count against whoever wrote them, so a neighbour that kept
    many versions would take the lender's job over its limit.
    """
    try:
        spaces = [os.readlink(f"/proc/self/ns/{kind}") for kind in ("pid", "user", "net")]
        boot = Path("/proc/sys/kernel/random/boot_id").read_text()
    except OSError:
        return 0
    return xxhash.xxh3_64_intdigest(f"{boot} {spaces} {os.geteuid()} {limiting_cgroups()}".encode()) >> 8


class Postbox:
    def __init__(self, own_fd: int, programs_fd: int) -> None:
        self._own, self._programs = socket.socket(fileno=own_fd), socket.socket(fileno=programs_fd)
        self._rooms: dict[int, _Room] = {}  # by the id of each array that is alive
        self._spares: deque[_Room] = deque(maxlen=MOST_SPARES)
        self.machine = _machine()
        self._scoring: tuple[int, ...] = ()

    def allocate(self, nbytes: int) -> Bytes:
        """Any thread may call it."""
        room_bytes = -(-(nbytes + STAMP_BYTES) // GRAIN_BYTES) * GRAIN_BYTES
        room = self._spare(room_bytes) or _Room(memory_files.create(ROOM_NAME), room_bytes)
        data = np.frombuffer(room.memory, np.uint8, nbytes)
        self._rooms[id(data)] = room
        weakref.finalize(data, lambda key: self._spares.append(self._rooms.pop(key)), id(data))
        return data

    def lend(self, file: FileRef, data: Bytes) -> LentFile:
        """It holds for as long as `data` is alive."""
        room = self._rooms[id(data)]
        return LentFile(file, os.getpid(), room.fd, room.stamp)

    def borrow(self, loan: LentFile) -> Bytes | None:
        """None if that memory is out of reach, or no longer has the file."""
        path = f"/proc/{loan.pid}/fd/{loan.fd}"
        with suppress(OSError, ValueError):
            if os.readlink(path).startswith(f"/memfd:{ROOM_NAME}"):
                room = _Room(os.open(path, os.O_RDONLY | os.O_NONBLOCK))
                if room.stamp == loan.stamp:
                    data = np.frombuffer(room.memory, np.uint8, loan.file.nbytes)
                    self._rooms[id(data)] = room
                    weakref.finalize(data, self._rooms.pop, id(data))
                    return data
        return None

    def post(self, delivery: Delivery, data: Bytes | None) -> None:
        """`data` is what `allocate` or `borrow` gave, and must not change any more."""
        fds = [] if data is None else [self._rooms[id(data)].lend()]
        with suppress(BlockingIOError):
            self._programs.recv(MOST_BYTES, socket.MSG_DONTWAIT)  # the kernel closes its descriptor
        socket.send_fds(self._own, [msgspec.msgpack.encode(delivery)], fds)
        for fd in fds:
            os.close(fd)

    def scoring(self) -> tuple[int, ...]:
        """The versions that the program last said it may yet score."""
        with suppress(OSError):
            while encoded := self._own.recv(MOST_BYTES, socket.MSG_DONTWAIT):
                self._scoring = msgspec.msgpack.decode(encoded, type=tuple[int, ...])
        return self._scoring

    def _spare(self, nbytes: int) -> _Room | None:
        with suppress(IndexError):  # another thread took the last
            for _ in range(len(self._spares)):
                room = self._spares.popleft()
                if len(room.memory) == nbytes and room.renew():
                    return room
                self._spares.append(room)
        return None


def tell_scoring(programs: socket.socket, versions: list[int]) -> None:
    with suppress(BlockingIOError, ConnectionError):  # it is told again if it is started again
        programs.send(msgspec.msgpack.encode(versions), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)


def collect(programs: socket.socket) -> tuple[Delivery, int | None] | None:
    """With a descriptor, for `contents` or to be closed. Raises EOFError once the sender has gone."""
    flags, room = socket.MSG_DONTWAIT | socket.MSG_CMSG_CLOEXEC, socket.CMSG_SPACE(4)
    try:
        encoded, attached, _, _ = programs.recvmsg(MOST_BYTES, room, flags)
    except BlockingIOError:
        return None
    except ConnectionResetError:  # it went with something unread. What it had sent is still there.
        return collect(programs)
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
