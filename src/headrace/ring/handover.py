"""Passes a ring from a rank to its feeder, as a sealed memfd over an abstract Unix socket.

Neither has a name in any file system, so whoever dies leaves nothing behind. After the offer, each byte
that the rank sends says "look at the ring", and the end of the stream says that the rank is gone. Only as it
closes does the rank wait, briefly, for the feeder to read.

A feeder that starts later would get the offer only at the rank's next call, which may be a long step away.
So the rank also puts up a sign: a socket whose name says which of its descriptors the ring is, and which is a
pipe that breaks when the rank goes. The feeder opens both through /proc.

A rank that no launcher has counted also shows a gauge: a socket whose name says what memory its ring takes.
Whoever can reach the feeder can read that name, even from a container that hides other processes.

Nothing can be sent to a rank, since closing it unread could block: see transport/local.py.
"""

import array
import contextlib
import ctypes
import errno
import fcntl
import hmac
import io
import math
import mmap
import os
import re
import socket
import struct
import termios
import time
from collections.abc import Iterator
from functools import lru_cache, partial
from pathlib import Path

from headrace.core import memory_files
from headrace.core.handlers import raise_if_a_handlers, tolerating
from headrace.core.settings.run import Run, node_name
from headrace.ring.layout import MAGIC, OPENING, OTHER_SETTINGS, PAGE_BYTES, REFUSED
from headrace.transport.local import same_user

TOKEN_BYTES = 32
NAP_S = 0.001
UNPROVED = "it did not prove that it knows the secret, the seed and ranks_per_member"
HUGE_PAGE_BYTES = 2 << 20
MAP_FIXED = 0x10

_libc = ctypes.PyDLL(None)  # its calls keep the interpreter lock, which a busy thread would keep for 5 ms


class OtherSettings(ValueError):
    """A rank that found this feeder, and so has the secret, would misname its samples or even itself."""


def create_ring_file(least_bytes: int, most_bytes: int) -> tuple[int, mmap.mmap]:
    """Create the ring's file: sparse, and as large as the ring may ever get, so that nobody maps it twice."""
    size = most_bytes
    while True:
        fd = memory_files.create("headrace-ring", sealable=True)
        try:
            os.fchmod(fd, 0o600)
            os.ftruncate(fd, size)
            memory_files.seal_size(fd)
            return fd, _map_undumped(fd)
        except OSError as error:  # a limit on address space or on file size
            os.close(fd)
            raise_if_a_handlers(error)
            size //= 2
            if size < least_bytes:
                raise


class Sign:
    """Tells a feeder that starts late where a ring is. Nobody can call it, as it does not listen."""

    def __init__(self, address: str, ring_fd: int, token: bytes) -> None:
        with contextlib.ExitStack() as held:
            reading, writing = os.pipe()
            os.close(reading)
            held.enter_context(io.FileIO(writing, "w"))
            place = f"{os.getpid()}-{ring_fd}-{writing}"
            self.text = f"{place}-{_proof(token, place)}"
            held.enter_context(socket.socket(socket.AF_UNIX)).bind(f"{address}-{self.text}")
            self.close = held.pop_all().close


class Gauge:
    """Shows the node's other ranks what a ring takes. Nobody can call it, as it does not listen."""

    def __init__(self, run: Run, node: str | None, ring: int, suffix: str = "") -> None:
        """`ring` is its file's inode. Gauges with another `suffix` show something else: see rate_gauge.py."""
        self._address, self._key, self._ring = socket_address(run, node) + suffix, _ring_key(run), ring
        self._socket: socket.socket | None = None
        self._shown = -1

    def show(self, nbytes: int) -> None:
        """It is rounded up to whole MiB."""
        if (mib := -(-nbytes >> 20)) == self._shown:
            return
        with tolerating(OSError), contextlib.ExitStack() as held:
            new = held.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
            proof = _proof(self._key, f"{os.fstat(new.fileno()).st_ino}-{self._ring}-{mib}")
            new.bind(f"{self._address}+{self._ring}-{mib}-{proof}")
            held.pop_all()
            self.close()
            self._socket, self._shown = new, mib

    def others(self, most_s: float) -> tuple[list[int], bool]:
        """Their bytes, as far as they are found in so much processor time, and whether that is all."""
        listing, are_all = _list_sockets(most_s)
        # Only a whole row counts. A stranger's name can hold a newline, but is too short to hold all that.
        row = rf"(?m)^\w+:[ \w]{{35}} +(\d+) @{self._address[1:]}\+(\d+)-(\d{{1,9}})-(\w{{32}})\n"
        rings = {  # one that is changing its gauge may show two
            int(ring): int(mib) << 20
            for inode, ring, mib, proof in re.findall(row.encode(), listing)
            if hmac.compare_digest(proof, _proof(self._key, b"-".join([inode, ring, mib]).decode()).encode())
        }
        return [nbytes for ring, nbytes in rings.items() if ring != self._ring], are_all

    def close(self) -> None:
        old, self._socket = self._socket, None
        if old:
            old.close()


class Doorbell:
    """The rank's end of the socket, which offers the ring and wakes the feeder.

    A feeder takes a rank that hangs up for dead, and empties its ring. So once a feeder may have the ring,
    the rank hangs up only to close, or when that feeder has gone. Nothing raises but a signal's handler.
    """

    def __init__(self, run: Run, node: str | None, ring_fd: int) -> None:
        self._address = socket_address(run, node)
        self._spare_address = lru_cache(1)(partial(run.spare_address, "feeder", node_name(node)))
        self._token = _token(run, facts := os.fstat(ring_fd))
        self.inode = facts.st_ino  # of the ring's file
        self._file = os.fdopen(ring_fd, "rb", buffering=0)
        self._socket: socket.socket | None = None  # connected to a feeder
        self._has_offered = False  # on that socket, for sure
        self._sign: Sign | None = None
        self.sign = ""  # its text, as `list_signs` gives it

    @property
    def is_connected(self) -> bool:
        return self._socket is not None

    @property
    def resident_bytes(self) -> int:
        return 512 * os.fstat(self._file.fileno()).st_blocks

    def ring(self) -> bool:
        """Wake the feeder, first offering it the ring if none has it. Returns whether one has it now."""
        return self._send_byte() or (not self._file.closed and self._offer())

    def is_answered(self, give_up_at: float) -> bool:
        """Whether a feeder has looked at the ring since this call began. It is the one call that waits.

        A feeder looks after it reads a byte, so it has looked once it has read a second.
        """
        for _ in range(2):
            if not self._send_byte():
                return False
            while self._socket and any(fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4))):
                if time.monotonic() >= give_up_at:
                    return False
                time.sleep(NAP_S)
        return self._send_byte()  # a feeder's death empties the socket too

    def _send_byte(self) -> bool:
        if self._socket is None or not self._has_offered:
            return False
        try:
            self._socket.send(b"\0", socket.MSG_NOSIGNAL)
        except OSError as error:
            raise_if_a_handlers(error)
            if isinstance(error, ConnectionError):
                self._hang_up()
        return self._has_offered  # a feeder that is paused, or missed the byte, looks at its next tick

    def let_go_of_header(self, memory: mmap.mmap) -> None:
        """For a close that interrupts a put. The rest of that put then publishes only in a private copy."""
        header, flags = ctypes.byref(ctypes.c_char.from_buffer(memory)), mmap.MAP_PRIVATE | MAP_FIXED
        size, access = ctypes.c_size_t, mmap.PROT_READ | mmap.PROT_WRITE
        _libc.mmap(header, size(PAGE_BYTES), access, flags, self._file.fileno(), size(0))

    def close(self) -> None:
        if self._sign is not None:
            self._sign.close()
        self._hang_up()  # second, so that the feeder is still looking at the ring if that took long
        self._file.close()

    def _offer(self) -> bool:
        if self._sign is None:  # first, so that a feeder that starts just now gets one or the other
            with tolerating(OSError):  # then a late feeder waits for the next offer
                self._sign = Sign(self._address, self._file.fileno(), self._token)
                self.sign = self._sign.text
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [self._file.fileno()]))
        with tolerating(OSError):
            # An offer that was interrupted is made again on its socket. A feeder takes a second for ringing.
            self._socket = self._socket or self._connect()
            if self._socket:
                self._socket.sendmsg([self._token], [rights], socket.MSG_NOSIGNAL)
                self._has_offered = True
                return True
        self._hang_up()  # no feeder yet: the next call offers again
        return False

    def _connect(self) -> socket.socket | None:
        with contextlib.ExitStack() as held:
            peer = None
            for address in self._address, "\0" + self._spare_address(int(time.time()))[1:]:
                if peer is None:
                    peer = held.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_STREAM))
                    peer.setblocking(False)
                    peer.shutdown(socket.SHUT_RD)
                if peer.connect_ex(address):
                    continue
                if same_user(peer):
                    held.pop_all()
                    return peer
                held.close()
                peer = None
        return None

    def _hang_up(self) -> None:
        peer, self._has_offered, self._socket = self._socket, False, None
        if peer is not None:
            peer.close()


def receive_ring(run: Run, peer: socket.socket) -> tuple[int, mmap.mmap]:
    """The feeder's end: the ring's inode and memory. A bad offer raises ValueError or OSError."""
    token, fds, flags, _ = socket.recv_fds(peer, TOKEN_BYTES, 1)
    try:
        if not fds and flags & socket.MSG_CTRUNC:
            raise OSError(errno.EMFILE, "no descriptor is free (see ulimit -n)")
        if len(fds) != 1 or not hmac.compare_digest(token, _token(run, os.fstat(fds[0]))):
            is_a_ring = len(fds) == 1 and _turn_down(fds[0])
            raise (OtherSettings if is_a_ring else ValueError)(UNPROVED)
        return _map(fds[0])
    finally:
        for fd in fds:
            os.close(fd)


def find_rings(run: Run, node: str | None) -> Iterator[tuple[io.FileIO, int, mmap.mmap]]:
    """Those of the node's running ranks, each with a pipe that breaks when its rank goes.

    A rank that /proc hides, as in a container of its own, is passed over.
    """
    for sign in list_signs(run, node):
        with contextlib.suppress(OSError, ValueError):
            yield open_ring(run, sign)


def list_signs(run: Run, node: str | None) -> set[str]:
    """Anybody can put one up."""
    pattern = rf"@{socket_address(run, node)[1:]}-(\d+-\d+-\d+-[0-9a-f]+)\n"
    return {sign.decode() for sign in re.findall(pattern.encode(), _list_sockets(math.inf)[0])}


def _list_sockets(most_s: float) -> tuple[bytes, bool]:
    """As much as is read in so much processor time, and whether that is all."""
    parts, part, nbytes, give_up_at = [], ctypes.create_string_buffer(1 << 16), 1, time.thread_time() + most_s
    if (fd := _libc.open(b"/proc/net/unix", os.O_RDONLY | os.O_CLOEXEC)) < 0:
        return b"", False
    try:
        while (
            time.thread_time() < give_up_at
            and (nbytes := _libc.read(fd, part, ctypes.c_size_t(len(part)))) > 0
        ):
            parts.append(ctypes.string_at(part, nbytes))
    finally:
        _libc.close(fd)
    return b"".join(parts), nbytes == 0


def count_foreign_ranks(run: Run, node: str | None) -> int:
    """This user's ranks on this machine that wait for a feeder of some other run. No ring is touched."""
    count = 0
    with contextlib.suppress(OSError):
        names = set(re.findall(rb"@headrace-\S+", Path("/proc/net/unix").read_bytes()))
        names.add(run.local_address("feeder", node).encode())
        for sign in filter(None, (re.fullmatch(rb"(@\w+-\w+)-(\d+)-\d+-\d+-\w+", name) for name in names)):
            with contextlib.suppress(OSError):  # it has gone
                count += sign[1] not in names and os.stat(b"/proc/" + sign[2]).st_uid == os.geteuid()
    return count


def open_ring(run: Run, sign: str) -> tuple[io.FileIO, int, mmap.mmap]:
    place, _, proof = sign.rpartition("-")
    pid, ring_fd, pipe_fd = place.split("-")
    path = Path("/proc", pid, "fd", ring_fd)
    if path.lstat().st_uid != os.geteuid() or not os.readlink(path).startswith("/memfd:"):
        raise ValueError("it is no rank of ours")
    with open(path, "r+b", buffering=0) as file, contextlib.ExitStack() as held:
        if not hmac.compare_digest(proof, _proof(_token(run, os.fstat(file.fileno())), place)):
            raise ValueError(UNPROVED)
        pipe = held.enter_context(io.FileIO(os.open(path.with_name(pipe_fd), os.O_RDONLY | os.O_NONBLOCK)))
        if not os.path.samestat(path.stat(), os.fstat(file.fileno())):
            raise ValueError("it has closed, and those numbers may name other files")
        inode, memory = _map(file.fileno())
        held.pop_all()
    return pipe, inode, memory


def socket_address(run: Run, node: str | None) -> str:
    return "\0" + run.local_address("feeder", node).removeprefix("@")


def _map(ring_fd: int) -> tuple[int, mmap.mmap]:
    # Otherwise the rank could cut the file short, and kill us with SIGBUS.
    if memory_files.can_shrink(ring_fd):
        raise ValueError("its file is not sealed against shrinking")
    return os.fstat(ring_fd).st_ino, _map_undumped(ring_fd)


def _map_undumped(ring_fd: int) -> mmap.mmap:
    with _aligned_gap(os.fstat(ring_fd).st_size):
        memory = mmap.mmap(ring_fd, 0)
    with tolerating(OSError):  # a sandbox that refuses the advice must not stop the simulation
        memory.madvise(mmap.MADV_DONTDUMP)  # a core dump would put samples on a disk
    return memory


@contextlib.contextmanager
def _aligned_gap(nbytes: int) -> Iterator[None]:
    """The next mapping of this size will most likely begin at a huge page, and so can use those.

    `mmap.mmap` takes no address. So a larger gap is filled, but for a hole that fits.
    """
    nbytes, size, at = nbytes + -nbytes % mmap.PAGESIZE, ctypes.c_size_t, ctypes.c_void_p
    _libc.mmap.restype, flags = ctypes.c_ssize_t, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
    if (start := _libc.mmap(None, size(nbytes + HUGE_PAGE_BYTES), 0, flags, -1, size(0))) == -1:
        yield
        return
    before = -start % HUGE_PAGE_BYTES
    _libc.munmap(at(start + before), size(nbytes))
    try:
        yield
    finally:
        _libc.munmap(at(start), size(before))
        _libc.munmap(at(start + before + nbytes), size(HUGE_PAGE_BYTES - before))


def _turn_down(fd: int) -> bool:
    """If that is a ring, make its rank's next call fail.

    Not if an earlier feeder of it was in touch with a leader: then the wrong settings are this feeder's.
    """
    with contextlib.suppress(OSError):
        if (
            os.readlink(f"/proc/self/fd/{fd}").startswith("/memfd:")
            and os.pread(fd, 7, 0) == MAGIC.to_bytes(8, "little")[:7]
            and not any(os.pread(fd, 8, 8 * OPENING))
        ):
            os.pwrite(fd, OTHER_SETTINGS.to_bytes(8, "little"), 8 * REFUSED)
            return True
    return False


def _proof(token: bytes, place: str) -> str:
    """For a sign. Anybody can read that, so it is of no use for an offer, or for other descriptors."""
    return hmac.digest(token, place.encode(), "sha256")[: TOKEN_BYTES // 2].hex()


def _token(run: Run, ring_file: os.stat_result) -> bytes:
    """Authenticates one ring file.

    With another seed the samples would get the wrong indices, and with another ranks_per_member they would
    pass for another member's.
    """
    return hmac.digest(_ring_key(run), struct.pack("<Q", ring_file.st_ino), "sha256")


def _ring_key(run: Run) -> bytes:
    size = run.config.simulation.ranks_per_member
    return run.key(f"ring/{run.config.run.seed}" + (f"/{size}" if size else ""))
