"""Hangs up on callers that hold a connection to etcd without ever proving themselves.

etcd puts no deadline on a TLS handshake, and has no flag for one. A gate in front of it would be on the path
of every swap. So the keeper borrows its child's sockets from the kernel, reads their counters, and shuts
those that etcd has long had nothing to say to. Until a caller has shown its certificate, etcd sends it only
its own half of the handshake, so trickling bytes does not help.
"""

import contextlib
import ctypes
import errno
import logging
import os
import socket
import struct
import time
from collections.abc import Iterator
from typing import NamedTuple

from headrace.wire.logs import Complaints

log = logging.getLogger(__name__)

EVERY_S = 0.5
CLIENT_PATIENCE_S = 6.0  # longer than our own calls wait
PEER_PATIENCE_S = 12.0  # members leave links to each other idle, until etcd closes them at 10 s
CROWD, CROWDED_PATIENCE_S = 64, 0.5
LONGER_THAN_A_HANDSHAKE_BYTES = 1 << 20  # a snapshot may be long in coming, and is answered only at its end
SYS_PIDFD_GETFD = 438
_TCP_INFO = struct.Struct("44xI72xQQ")  # last_data_sent, bytes_acked, bytes_received
_syscall = ctypes.CDLL(None, use_errno=True).syscall


class Caller(NamedTuple):
    fd: int  # etcd's
    here: tuple[str, int]
    there: tuple[str, int]
    unanswered_s: float
    sent_bytes: int
    received_bytes: int


class Doorman:
    def __init__(self, pid: int, client_port: int, peer_port: int) -> None:
        """`pid` must be a child that has not been waited for."""
        self._pid, self._patience_s = pid, {client_port: CLIENT_PATIENCE_S, peer_port: PEER_PATIENCE_S}
        self._complain = Complaints()
        self._due_at = time.monotonic() + EVERY_S

    def look(self) -> None:
        """Call often."""
        if time.monotonic() < self._due_at:
            return
        self._due_at = time.monotonic() + EVERY_S
        try:
            with open(os.pidfd_open(self._pid), "rb", buffering=0) as process:
                self._clear(process.fileno())
        except OSError as error:
            if error.errno in (errno.EPERM, errno.ENOSYS):
                self._due_at = float("inf")
                log.warning(
                    "Cannot hang up on silent callers of etcd (%s): allow pidfd_getfd, or firewall ports %s.",
                    error.strerror,
                    sorted(self._patience_s),
                )

    def _clear(self, process: int) -> None:
        connections = list(self._connections(process))
        # Its JSON gateway calls its own port. Both ends must match: calls to other places share source ports.
        its_own = {(c.there, c.here) for c in connections}
        callers = [
            c for c in connections if c.here[1] in self._patience_s and (c.here, c.there) not in its_own
        ]
        for caller in callers:
            crowded_out = len(callers) > CROWD and not caller.sent_bytes
            patience_s = CROWDED_PATIENCE_S if crowded_out else self._patience_s[caller.here[1]]
            if caller.unanswered_s > patience_s and caller.received_bytes < LONGER_THAN_A_HANDSHAKE_BYTES:
                with contextlib.suppress(OSError), _borrow(process, caller.fd) as sock:
                    if _plain(sock.getpeername()) == caller.there:  # the number may have been used again
                        sock.shutdown(socket.SHUT_RDWR)
                        self._complain("{}:{}".format(*caller.there), "it kept etcd waiting")

    def _connections(self, process: int) -> Iterator[Caller]:
        for fd in map(int, os.listdir(f"/proc/{self._pid}/fd")):
            try:
                with _borrow(process, fd) as sock:
                    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                    here, there = _plain(sock.getsockname()), _plain(sock.getpeername())
            except OSError as error:
                if error.errno in (errno.EPERM, errno.ENOSYS):
                    raise
                continue  # a file, a listener, or just closed
            unanswered_ms, sent_bytes, received_bytes = _TCP_INFO.unpack(info)
            yield Caller(fd, here, there, unanswered_ms / 1000, sent_bytes, received_bytes)


def _borrow(process: int, fd: int) -> socket.socket:
    if (copy := _syscall(SYS_PIDFD_GETFD, process, fd, 0)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    try:
        return socket.socket(fileno=copy)
    except OSError:
        os.close(copy)
        raise


def _plain(address: tuple[str, int]) -> tuple[str, int]:
    """An IPv4 address looks like IPv6 to a listener that takes both."""
    return address[0].removeprefix("::ffff:"), address[1]
