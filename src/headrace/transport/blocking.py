"""A blocking link, for trainers and clients that have no event loop. It carries the same frames."""

import os
import select
import socket
import ssl
import time
from contextlib import suppress
from typing import Any, Self

import numpy as np

from headrace.core.columns import Bytes
from headrace.core.messages import KeepersReplaced, Message
from headrace.core.settings.run import Run
from headrace.transport import sockets
from headrace.transport.frames import BadFrame, Inbox, Outbox
from headrace.transport.handshake import Handshake, Refused
from headrace.transport.keeper_addresses import keeper_addresses
from headrace.transport.logs import ThrottledLog
from headrace.transport.tls import Stream, TlsSocket, contexts

SLICE_S = 0.25

_complain = ThrottledLog()


class Connection:
    """Opens within `timeout_s`. Every call raises OSError once the link is down or refused.

    Over TCP it is always under TLS. `shared_fd` is the descriptor that a Unix listener shares, or None.
    It is closed with the connection.
    """

    def __init__(self, run: Run, address: str, timeout_s: float) -> None:
        self.shared_fd: int | None = None
        self._keepers, self._told = keeper_addresses(run), 0
        self._address = address = self._keepers.locate(address)
        self._inbox, self._outbox = Inbox(), Outbox()
        endpoint = sockets.resolve(address)
        tls = None if endpoint.family == socket.AF_UNIX else contexts(run).dialer
        sock = sockets.connect(endpoint, run.config.run.lost_after_s)
        self._sock: Stream = sock
        try:
            self._open(sock, run.link_key, tls, timeout_s)
        except BaseException as error:
            self._give_up(error)
            raise

    def send(self, message: Message, *payload: Any) -> None:
        """Return once the kernel has the whole message.

        After a failure, what the peer sent last can still be received.
        """
        if news := self._keepers.news_before(message, self._told):
            self._told = len(news.replacements)
            self._outbox.add(news, ())
        self._outbox.add(message, payload)
        try:
            self._outbox.write(self._sock)
            while self._outbox.nbytes:
                self._wait(select.POLLOUT, None)
                self._outbox.write(self._sock)
        except OSError:
            self._outbox.clear()
            raise

    def receive(self, timeout_s: float | None) -> tuple[Message, Bytes] | None:
        """The next message and its payload. After a timeout, None; a frame that has begun is not lost."""
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        try:
            while (arrived := self._pop()) is None:
                if self._sock.fileno() < 0:
                    raise ConnectionError(f"the link with {self._address} is closed")
                left_s = None if deadline is None else deadline - time.monotonic()
                buffered = isinstance(self._sock, TlsSocket) and self._sock.has_unread
                if not buffered and not self._wait(select.POLLIN, left_s):
                    return None
                with suppress(BlockingIOError):  # only a part of a TLS record has come
                    if not self._inbox.read(self._sock):
                        raise ConnectionResetError(f"{self._address} hung up")
        except BadFrame as error:
            self._give_up(error)
            raise
        return arrived

    def fileno(self) -> int:
        return self._sock.fileno()

    def close(self) -> None:
        sockets.close(self._sock)
        self._inbox = Inbox()
        if self.shared_fd is not None:
            os.close(self.shared_fd)
            self.shared_fd = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _pop(self) -> tuple[Message, Bytes] | None:
        while (arrived := self._inbox.pop(_place)) and isinstance(arrived[0], KeepersReplaced):
            if self._keepers.learn(arrived[0].replacements):
                self._keepers.write_note()
        return arrived

    def _open(self, sock: socket.socket, key: bytes, tls: ssl.SSLContext | None, timeout_s: float) -> None:
        timeout_s = self._wait_awake(select.POLLOUT, timeout_s)
        sockets.check_connected(sock)
        handshake = Handshake(sock, key)
        for _ in handshake.dial(tls, want_fd=True):
            timeout_s = self._wait_awake(select.POLLIN, timeout_s)
        self._sock, self.shared_fd = handshake.stream, handshake.shared_fd

    def _wait_awake(self, event: int, left_s: float) -> float:
        """Wait for the socket and return the time left.

        The wait is sliced, so a pause of this process costs one slice.
        """
        while not self._wait(event, min(left_s, SLICE_S)):
            left_s -= SLICE_S
            if left_s <= 0:
                raise TimeoutError(f"{self._address} did not answer in time")
        return left_s

    def _wait(self, event: int, timeout_s: float | None) -> bool:
        (poll := select.poll()).register(self._sock, event)  # its own, as one thread may send and one receive
        return bool(poll.poll(None if timeout_s is None else min(max(0.0, timeout_s), 2e6) * 1000))

    def _give_up(self, error: BaseException) -> None:
        if isinstance(error, Refused | BadFrame):
            _complain(self._address, str(error))
        self.close()


def _place(_message: Message, nbytes: int) -> Bytes:
    return np.empty(nbytes, np.uint8)
