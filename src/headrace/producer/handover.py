"""How a ring gets from a rank to its feeder: as a sealed memfd, over an abstract Unix socket.

Neither has a name in any file system, so whoever dies leaves nothing behind. The rank never waits for an
answer. After the offer, each byte that it sends says "look at the ring", and the end of the stream says
that the rank is gone.
"""

import array
import fcntl
import hmac
import mmap
import os
import socket
import struct

from headrace.wire.run import Run

TOKEN_BYTES = 32
_CREDENTIALS = struct.Struct("iII")


def create_ring_file(least_bytes: int, most_bytes: int) -> tuple[int, mmap.mmap]:
    """A sparse file, as large as the ring may ever get, so that nobody has to map it a second time."""
    size = most_bytes
    while True:
        fd = os.memfd_create("headrace-ring", os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
        try:
            os.fchmod(fd, 0o600)
            os.ftruncate(fd, size)
            fcntl.fcntl(fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL)
            return fd, mmap.mmap(fd, size)
        except OSError:  # a limit on address space or on file size
            os.close(fd)
            size //= 2
            if size < least_bytes:
                raise


class Doorbell:
    """The rank's end. No method blocks or raises."""

    def __init__(self, run: Run, node: str | None, ring_fd: int) -> None:
        self._address = socket_address(run, node)
        self._token = _token(run, ring_fd)
        self._file = os.fdopen(ring_fd, "rb", buffering=0)
        self._socket: socket.socket | None = None

    def ring(self) -> bool:
        """Wake the feeder, first offering it the ring if none has it. Returns whether one has it now."""
        if self._socket is not None:
            try:
                self._socket.send(b"\0", socket.MSG_NOSIGNAL)
                return True
            except BlockingIOError:
                return True  # it is paused, and has been rung enough
            except OSError:
                self._hang_up()
        return not self._file.closed and self._offer()

    def close(self) -> None:
        self._hang_up()
        self._file.close()

    def _offer(self) -> bool:
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [self._file.fileno()]))
        try:
            self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
            self._socket.setblocking(False)
            self._socket.connect(self._address)
            if same_user(self._socket):
                self._socket.sendmsg([self._token], [rights], socket.MSG_NOSIGNAL)
                return True
        except OSError:
            pass  # no feeder yet: the next call offers again
        self._hang_up()
        return False

    def _hang_up(self) -> None:
        if self._socket is not None:
            self._socket.close()
            self._socket = None


def receive_ring(run: Run, peer: socket.socket) -> mmap.mmap:
    """The feeder's end. Raises ValueError or OSError unless the offer is good."""
    token, fds, _, _ = socket.recv_fds(peer, TOKEN_BYTES, 1)
    try:
        if len(fds) != 1 or not hmac.compare_digest(token, _token(run, fds[0])):
            raise ValueError("it did not prove that it knows the secret")
        # Otherwise the rank could cut the file short, and kill us with SIGBUS.
        if not fcntl.fcntl(fds[0], fcntl.F_GET_SEALS) & fcntl.F_SEAL_SHRINK:
            raise ValueError("its file is not sealed against shrinking")
        return mmap.mmap(fds[0], 0)
    finally:
        for fd in fds:
            os.close(fd)


def socket_address(run: Run, node: str | None) -> str:
    return "\0" + run.local_address("feeder", node).removeprefix("@")


def same_user(peer: socket.socket) -> bool:
    _, uid, _ = _CREDENTIALS.unpack(peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))
    return bool(uid == os.geteuid())


def _token(run: Run, ring_fd: int) -> bytes:
    """Good for this one file only."""
    return hmac.digest(run.key("ring"), struct.pack("<Q", os.fstat(ring_fd).st_ino), "sha256")
