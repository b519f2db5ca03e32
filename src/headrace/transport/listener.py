"""The listening socket. It accepts links up to a limit, and keeps idle unauthenticated peers from filling
that.

At the limit, newcomers wait in the kernel's queue, where they cost this process no socket. While
any wait, unproved links that have had their chance make way. A silent one's time in that queue
counts as its chance, so a crowd of them drains at once rather than one grace after another.
"""

import errno
import socket

from headrace.core.host import Receiver
from headrace.transport import sockets
from headrace.transport.link import LinkContext, SocketLink

MAX_UNPROVED = 64
ACCEPTS_A_TURN = 32
RETRY_S = 0.05
_EXHAUSTED = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)


class Listener:
    def __init__(
        self,
        network: LinkContext,
        address: str,
        receiver: Receiver,
        limit: int,
        share_fd: int | None,
        sock: socket.socket | None = None,
    ) -> None:
        """`sock`, if given, is listening at that address already."""
        self._network, self._receiver, self._limit, self._share_fd = network, receiver, limit, share_fd
        self._sock = sock or sockets.listen(address)
        self._local = self._sock.family == socket.AF_UNIX
        self.address = (
            address if self._local else f"{address.rpartition(':')[0]}:{self._sock.getsockname()[1]}"
        )
        self._links: set[SocketLink] = set()
        self._unproved: dict[SocketLink, None] = {}  # oldest first
        self._watching = self._retrying = self._closed = False
        self._resume()

    def close(self) -> None:
        if not self._closed:
            self._closed = True
            self._network.loop.unwatch(self._sock.fileno())
            sockets.close(self._sock)

    @property
    def _full(self) -> bool:
        return len(self._links) >= self._limit or len(self._unproved) >= MAX_UNPROVED

    def _on_waiting(self) -> None:
        if self._full:
            self._evict_one()
            if self._full:
                return self._pause(retry=bool(self._unproved))
        for _ in range(ACCEPTS_A_TURN):
            try:
                sock, peer = self._sock.accept()
            except OSError as error:
                if error.errno in _EXHAUSTED:
                    self._network.complain(
                        f"a link to {self.address}", "no descriptor is free (see ulimit -n)"
                    )
                    if not self._evict_one():
                        self._pause(retry=True)
                return
            sock.setblocking(False)
            sockets.tune(sock, self._network.lost_after_s)
            name = "a local process" if self._local else f"{peer[0]}:{peer[1]}"
            link = SocketLink(self._network, name, self._receiver)
            self._links.add(link)
            self._unproved[link] = None
            link.accept(sock, self._share_fd, self._on_change)
            if self._full:
                return

    def _evict_one(self) -> bool:
        for link in list(self._unproved):
            link.make_way()
            if link.closed:
                return True
        return False

    def _on_change(self, link: SocketLink) -> None:
        self._unproved.pop(link, None)
        if link.closed:
            self._links.discard(link)
        self._resume()

    def _pause(self, *, retry: bool) -> None:
        self._watching = False
        self._network.loop.unwatch(self._sock.fileno())
        if retry and not self._retrying:
            self._retrying = True
            self._network.loop.after(RETRY_S, self._retry)

    def _retry(self) -> None:
        self._retrying = False
        self._resume()

    def _resume(self) -> None:
        if not self._watching and not self._closed:
            self._watching = True
            self._network.loop.watch(self._sock.fileno(), self._on_waiting)
