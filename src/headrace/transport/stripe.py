"""`Stripe`, one of the connections that carry a link's frames, and its implementation on TCP.

Only stripes move the bytes of a large model between nodes, so another transport, such as RDMA, would
implement just this. Order, sharing out and failures are dealt with above it, in link_threads.py and
striping.py. A payload is read where it lies, and is written straight to where the receiver wants it. Where
the native tasks are built, pump.py works a plain socket in place of `read` and `write`.
"""

import select
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Any, NamedTuple, Protocol

from headrace.core.columns import Bytes
from headrace.core.messages import Message
from headrace.transport import sockets
from headrace.transport.frames import Inbox, Outbox
from headrace.transport.rate_caps import Flow
from headrace.transport.tls import Stream

Place = Callable[[Message, int], Bytes]
Frame = tuple[Message, tuple[Any, ...]]  # with the parts of its payload


class Traffic(NamedTuple):
    """In bytes."""

    delivered: int = 0  # ever, as the peer's machine has confirmed
    undelivered: int = 0  # of those that were written
    received: int = 0  # ever, also in the middle of a payload
    is_waiting: bool = False  # for the peer's machine to answer, as it does also while the peer is paused
    busy_s: float = 0.0  # for which it has had something to deliver, ever; 0 if the kernel does not say
    is_all_sent: bool = False  # though the last of it may still be on its way

    def is_held_up(self, moved: int) -> bool:
        """Given what was delivered since the last look. A trickle always has a packet on its way."""
        return self.is_waiting and not (moved and self.is_all_sent)


def traffic_of(sock: Stream | None) -> Traffic:
    if sock is not None:
        with suppress(OSError):  # it has been closed, or is not TCP
            info = sockets.tcp_info(sock)
            is_waiting = bool(info.in_flight or info.probes)
            undelivered = info.in_flight + info.unsent
            return Traffic(
                info.bytes_acked, undelivered, info.bytes_received, is_waiting, info.busy_s, not info.unsent
            )
    return Traffic()


class Stripe(Protocol):
    """One thread reads and another writes. Both block, and raise OSError once the stripe has broken."""

    @property
    def backlog(self) -> int:
        """The bytes that `write` has yet to get rid of."""

    def write(self, *frames: Frame) -> None:
        """Returns once their payloads may change."""

    def finish(self) -> None:
        """Nothing more will be written."""

    def read(self, place: Place) -> tuple[Message, Bytes] | None:
        """The next frame, verified, with its payload where `place` said. None at the end."""

    def traffic(self) -> Traffic:
        """Any thread may ask, at any time."""

    def fence(self) -> None:
        """Break it, from any thread. Once `read` has returned, nothing lands in memory any more (I10)."""

    def close(self) -> None:
        """Called when neither thread uses it any longer."""


class TcpStripe:
    """Takes over a proved socket, with whatever was read from it or queued for it so far."""

    def __init__(self, sock: Stream, inbox: Inbox, outbox: Outbox, card: str) -> None:
        self.sock, self.inbox, self.outbox = sock, inbox, outbox
        self.card = card  # the peer's, by its IP address
        self.flow = Flow()
        self._is_fenced = False
        sock.setblocking(True)
        self.is_plain = inbox.whole_payloads = isinstance(sock, socket.socket)

    @property
    def backlog(self) -> int:
        return self.outbox.nbytes

    def write(self, *frames: Frame) -> None:
        try:
            for message, payload in frames:
                self.outbox.add(message, payload)
            while self.outbox.nbytes:
                self.outbox.write(self.sock)
        except OSError:
            self.give_up_writing()
            raise

    def give_up_writing(self) -> None:
        self.outbox.clear()
        self._shut()  # the reader takes what has arrived, and then finds the end

    def was_reset(self) -> bool:
        (hang_ups := select.poll()).register(self.sock, select.POLLHUP)
        return bool(hang_ups.poll(0))

    def finish(self) -> None:
        self.sock.shutdown(socket.SHUT_WR)

    def read(self, place: Place) -> tuple[Message, Bytes] | None:
        while not (arrived := self.inbox.pop(place)):
            if self._is_fenced or not self.inbox.read(self.sock):
                break
        return arrived

    def traffic(self) -> Traffic:
        return traffic_of(self.sock)

    def fence(self) -> None:
        self._is_fenced = True
        self._shut()

    def close(self, reset: bool = False) -> None:
        """With `reset`, what the kernel has not sent yet never is."""
        if reset:
            sockets.reset_at_close(self.sock)
        self.inbox.drop_bulk()  # a link's parts form a cycle, and half a slice would pin a whole vector
        self.sock.close()

    def _shut(self) -> None:
        with suppress(OSError):
            self.sock.shutdown(socket.SHUT_RDWR)
