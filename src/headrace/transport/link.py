"""`SocketLink`, one connection on the event loop: it connects, authenticates, and then carries frames.

Only the reading side ever declares an open link down. A failed write just shuts the socket, so
`send` never calls back, and whatever the peer said before it went is still delivered. A peer that was
given shared memory may use it until it hangs up, so its link is not down before that, whatever went wrong.

Waiting is counted in ticks, not on the clock: if this process is paused, that is one long tick, and
no peer is blamed for it.
"""

import socket
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from headrace.core.columns import Bytes, checksum
from headrace.core.handlers import start_without_signals
from headrace.core.host import NOTHING, Receiver
from headrace.core.messages import (
    AddStripe,
    AvoidCard,
    Dismiss,
    Expelled,
    FeederJoin,
    FrameNumber,
    Heartbeat,
    KeepersReplaced,
    Message,
    OwnCards,
    Padding,
    Redirect,
    Slice,
    StagerJoin,
    Unavailable,
    WantStripes,
)
from headrace.core.messages.keepers import Replacement
from headrace.transport import sockets
from headrace.transport.cards import Cards, Connecting, NetworkPath
from headrace.transport.frames import READ_BYTES, BadFrame, Inbox, Outbox
from headrace.transport.handshake import MAX_SIGNED_BYTES, Handshake, Refused, UnprovedGreetings
from headrace.transport.keeper_addresses import KeeperAddresses
from headrace.transport.logs import ThrottledLog, log
from headrace.transport.loop import Loop
from headrace.transport.rate_caps import BULK_BYTES, Flow, RateCaps
from headrace.transport.stripe import TcpStripe
from headrace.transport.striping import Striping, StripingContext
from headrace.transport.tls import Contexts, Stream

TICK_S = 0.25
OPEN_TICKS = 20  # to connect and be proved
FINISH_TICKS = 40  # for a finished link's peer to take some more of it
CROWDED_TICKS = 4  # to follow a good greeting with the proof, when others wait for the place
READS_A_TURN, BYTES_A_TURN = 16, 1 << 20
GATHERED_BYTES = 128 << 10  # of small slices for one peer, which share a write and its packets
# Requests to join, and their short answers. They hold only ids, names, addresses and reasons, so they may be
# signed rather than encrypted, in a handshake: see handshake.py.
NEED_NO_SECRECY = (FeederJoin, StagerJoin, Redirect, Unavailable, Expelled, Dismiss, KeepersReplaced)
ABOUT_THE_LINK = frozenset(
    (AddStripe, Padding, OwnCards, AvoidCard, KeepersReplaced, Heartbeat, FrameNumber, WantStripes)
)  # no other kind need be shown to `takes`


@dataclass
class LinkContext:
    """What all the links of a host have in common."""

    loop: Loop
    key: bytes = field(repr=False)
    tls: Contexts
    lost_after_s: float
    complain: ThrottledLog = field(default_factory=ThrottledLog)
    links: set["SocketLink"] = field(default_factory=set)
    greetings: UnprovedGreetings = field(default_factory=UnprovedGreetings)
    cards: Cards = field(default_factory=Cards)
    watch: Callable[["SocketLink"], None] = lambda _: None  # see detours.py
    keepers: KeeperAddresses | None = None
    on_replacement: Callable[[], None] = lambda: None
    gathering: dict["SocketLink", None] = field(default_factory=dict)  # in order
    rate_caps: RateCaps = field(init=False)
    striping: StripingContext = field(init=False)

    def __post_init__(self) -> None:
        self.rate_caps = RateCaps(self.loop)
        self.striping = StripingContext(self.loop, self.cards, self.rate_caps)

    def gather(self, link: "SocketLink") -> None:
        """Has the link write once the messages that have already arrived are handled."""
        if not self.gathering:
            self.loop.soon(self.write_gathered)
        self.gathering[link] = None

    def write_gathered(self) -> None:
        links, self.gathering = self.gathering, {}
        for link in links:
            link.flush()

    def takes(self, link: "SocketLink", message: Message, is_first: bool) -> bool:
        """Deals with a message that is about the link itself. False if it is for the link's receiver."""
        match message:
            case AddStripe(name) if is_first:
                if link.proved and (joined := self.striping.named.get(name)):
                    joined.admit(link, message)
                else:
                    link.go_down("it would join a link that is gone")
            case Padding() if is_first:
                link.send(Padding(checksum(NOTHING)))
                link.finish()
            case OwnCards(address) if is_first and link.proved and not link.paths:
                with suppress(OSError):
                    usual = sockets.resolve(address, look_up=False)
                    link.paths = self.cards.in_order(address, usual, prefer_cards=False)
                    link.usual_card = NetworkPath(usual).card
                    self.watch(link)
                    if self.cards.is_resting(link.card):
                        link.send(AvoidCard())
            case AvoidCard() if link.paths:
                if not self.cards.is_resting(link.card):  # if it is, no other has answered
                    self.cards.rest(link.card)
                    link.go_down("the peer has left that network card out")
            case KeepersReplaced(replacements):
                link.peers_news = replacements
                if self.keepers and self.keepers.learn(replacements):
                    self.on_replacement()
                    self._leave_replaced(self.keepers)
            case Heartbeat(keeper) if self.keepers and self.keepers.is_predecessor(keeper, link.peers_news):
                link.send(Unavailable())  # with the news ahead of it
                link.finish()
            case _:
                return False
        return True

    def _leave_replaced(self, keepers: KeeperAddresses) -> None:
        """Notes the news, and ends the links to replaced keepers, whose owners then dial again."""
        start_without_signals(threading.Thread(target=keepers.write_note, daemon=True).start)
        for link in self.links:
            if keepers.is_retired(link.peer):
                self.loop.after(0, partial(link.go_down, "that keeper has been replaced"))


class Ticker:
    """Counts a wait in ticks, and not in seconds, so that a pause of our own process uses none of it up."""

    def __init__(self, loop: Loop) -> None:
        self._loop, self.ticks, self._is_due = loop, 0, False

    def go_on(self, on_tick: Callable[[], None]) -> None:
        """Books the next tick, unless one is due."""
        if not self._is_due:
            self._is_due = True
            self._loop.after(TICK_S, partial(self._tick, on_tick))

    def _tick(self, on_tick: Callable[[], None]) -> None:
        self._is_due, self.ticks = False, self.ticks + 1
        on_tick()


class SocketLink:
    """Implements core.host.Link. Start it with `connect` or `accept`."""

    def __init__(self, network: LinkContext, peer: str, receiver: Receiver, *, tls: bool = False) -> None:
        """`tls` is for a link that will `connect`. An accepted one does as its dialer asks."""
        self.receiver, self.peer, self.usual_card = receiver, peer, ""
        self.proved = self.closed = False
        self._received = self._next_number = 0
        self.peers_news: list[Replacement] = []  # the keepers' replacements that the peer has told of
        self._told = 0  # how many we have told of
        self._flow = Flow()
        self._network, self._loop = network, network.loop
        self._dials_with_tls = tls
        self._sock: Stream | None = None  # the socket itself, until a handshake has put it under TLS
        self._handshake: Handshake | None = None
        self._steps: Iterator[None] | None = None
        self._inbox: Inbox | None = None
        self._outbox = Outbox()
        self._tell_listener: Callable[[SocketLink], None] | None = None
        self._known = True  # to the receiver, which is then owed an on_down
        self._sending = True
        self._lent_memory = self._needs_secrecy = False
        self._finishing = self._awaits_room = self._will_read_on = self._held = False
        self._parked = False  # held, and not watched
        self._is_remote = False  # proved, and over TCP
        self._wants_threads = False
        self._connecting: Connecting | None = None
        self.paths: list[NetworkPath] = []  # that lead to the peer, if known
        self._path: NetworkPath | None = None  # the one that answered
        self.striping: Striping | None = None  # once its threads have the socket, `_sock` is None
        self._ticker = Ticker(self._loop)
        network.links.add(self)
        self._ticker.go_on(self._on_tick)

    def __repr__(self) -> str:
        return f"<link with {self.peer}>"

    @property
    def backlog(self) -> int:
        return self.striping.threads.backlog if self.striping else self._outbox.nbytes

    @property
    def received(self) -> int:
        """The bytes received so far.

        A reading thread takes a payload in one system call, so then the kernel is asked. That the peer has
        read our frames is no sign that its own are coming.
        """
        if self.striping:
            by_kernel = sum(stripe.traffic().received for stripe in self.striping.stripes)
            self._received = max(self._received, by_kernel - self.striping.threads.news_bytes)
        return self._received

    @property
    def socks(self) -> list[Stream]:
        """Its connections, the first one first."""
        return [s.sock for s in self.striping.stripes] if self.striping else [*filter(None, [self._sock])]

    def send(self, message: Message, *payload: Any) -> None:
        if (keepers := self._network.keepers) and (news := keepers.news_before(message, self._told)):
            self._told = len(news.replacements)
            self.send(news)
        if self._sending and self.striping:
            self.striping.send(message, payload)
        elif self._sending:
            self._outbox.add(message, payload)
            if self._outbox.nbytes >= BULK_BYTES:
                self._watch_rate()
            if not self.proved:
                self._needs_secrecy |= not isinstance(message, NEED_NO_SECRECY)
            elif isinstance(message, Slice) and self._outbox.nbytes < GATHERED_BYTES:
                self._network.gather(self)
            else:
                self.flush()

    def flush(self) -> None:
        if self._outbox.nbytes and not self._awaits_room:
            self._write()

    def copy_payloads(self) -> None:
        assert not self._wants_threads
        self._outbox.copy_buffers()

    def hold(self, held: bool) -> None:
        """Pause or resume reading.

        The loop is told only if something arrives meanwhile, since most links are idle.
        """
        self._held = held and self.proved
        if self._parked and not held and self._sock is not None:
            self._parked = False
            self._loop.watch(self._sock.fileno(), self._on_readable)
            self._read_on_soon()  # TLS may have taken bytes from the kernel that are not delivered yet

    def use_threads(self) -> None:
        """Move the link to threads.

        That happens at the next read, since this may be called in the middle of one.
        """
        if self.proved and not self._wants_threads:
            self._read_on_soon()
        self._wants_threads = True

    def cancel(self, keep: Callable[[Message], bool]) -> None:
        """Withdraw queued frames. Without threads, frames are small and go straight to the kernel."""
        if self.striping:
            self.striping.threads.cancel(keep)

    def close(self) -> None:
        if self.closed:
            return
        self.closed, self._sending = True, False
        self._outbox.clear()
        if self.striping:
            self.striping.stop()
        if self._connecting:
            self._connecting.abandon()
        if self._sock is not None:
            _unwatch(self._loop, self._sock)
            sockets.close(self._sock)
        self._sock = self._inbox = self._handshake = self._steps = self.striping = self._connecting = None
        self._network.links.discard(self)
        if self._tell_listener:
            self._tell_listener(self)

    def finish(self) -> None:
        if self.closed or self._finishing:
            return
        self._finishing, self._sending, self._known, self._inbox = True, False, False, None
        if not self._outbox.nbytes and not self.proved:
            self.close()
        elif self.proved:
            self._ticker.ticks = 0
            self._ticker.go_on(self._on_tick)
            if self.striping:
                self.striping.threads.finish()
            elif not self._outbox.nbytes:
                _shut(self._sock, socket.SHUT_WR)

    # Opening.

    def connect(self, endpoint: sockets.Endpoint | OSError) -> None:
        """Connect to the endpoint that the address was resolved to."""
        if isinstance(endpoint, OSError):
            self._loop.after(0, partial(self.go_down, endpoint))
        elif "," in self.peer:  # its owner may yet ask for threads
            self.usual_card = NetworkPath(endpoint).card
            order = partial(self._network.cards.in_order, self.peer, endpoint)
            self._loop.soon(lambda: self._connect_by(order(prefer_cards=self._wants_threads)))
        else:
            self._connect_by([NetworkPath(endpoint)])

    def accept(self, sock: socket.socket, share_fd: int | None, tell: Callable[["SocketLink"], None]) -> None:
        """`tell` is called once the link is proved, and once it is closed."""
        self._sock, self._tell_listener, self._known = sock, tell, False
        self._lent_memory = share_fd is not None and sock.family == socket.AF_UNIX
        self._handshake = Handshake(sock, self._network.key)
        self._begin(
            sock, self._handshake.accept(self._network.tls.listener, self._network.greetings, share_fd)
        )

    def make_way(self) -> None:
        """Close this unauthenticated link if it has had long enough, since others want its place."""
        self._shake_hands()
        if self._sock and self._handshake and _is_overdue(self._sock, self._handshake, self._ticker.ticks):
            self._refuse("it stayed silent while others were waiting")

    def _connect_by(self, paths: list[NetworkPath]) -> None:
        if not self.closed:
            self.paths, calls = paths, (self._on_connected, self.go_down)
            self._connecting = Connecting(self._loop, paths, self._network.lost_after_s, *calls)

    def _on_connected(self, sock: socket.socket, path: NetworkPath) -> None:
        self._sock, self._path, self._connecting = sock, path, None
        self._handshake = Handshake(sock, self._network.key)
        tls = self._network.tls.dialer if self._dials_with_tls else None
        self._begin(sock, self._handshake.dial(tls, self._frames_to_sign()))

    def _begin(self, sock: socket.socket, steps: Iterator[None]) -> None:
        self._steps = steps
        self._loop.watch(sock.fileno(), self._on_readable)
        self._shake_hands()

    def _shake_hands(self) -> None:
        if self._steps is None or self._handshake is None:
            return
        try:
            for _ in self._steps:
                return
        except Refused as refusal:
            self._refuse(str(refusal))
        except OSError as error:
            if self._tell_listener and not self._handshake.greeted:
                self._refuse("it hung up without a greeting")
            else:
                self.go_down(error)
        else:
            self._on_handshake_ended(self._handshake)

    def _on_handshake_ended(self, handshake: Handshake) -> None:
        if handshake.answer:
            self._deliver_signed(handshake.answer)
            self.go_down("the peer answered and hung up")
        elif handshake.request and self._tell_listener:
            self._deliver_signed(handshake.request)
            if self._finishing and (answer := self._frames_to_sign()):
                with suppress(OSError):
                    handshake.reply(answer)
                self.close()
            elif not self.closed:
                self._steps = handshake.admit(self._network.tls.listener)
                self._shake_hands()
        else:
            self._outbox.skip(len(handshake.request))
            self._sock = handshake.stream
            self._on_proved()

    def _frames_to_sign(self) -> bytes:
        """All that is queued, if it may travel in the handshake, and else nothing."""
        return b"" if self._needs_secrecy or self._outbox.nbytes > MAX_SIGNED_BYTES else self._outbox.peek()

    def _deliver_signed(self, frames: bytes) -> None:
        if not self._finishing:
            self._inbox = Inbox()
            self._inbox.feed(frames)
            self._deliver()

    def _on_proved(self) -> None:
        self.proved, self._handshake, self._steps = True, None, None
        self._is_remote = self._sock is not None and self._sock.family != socket.AF_UNIX
        if not self._finishing:
            self._inbox = Inbox()
        if self._tell_listener:
            self._tell_listener(self)
        if self._outbox.nbytes >= BULK_BYTES:
            self._watch_rate()
        if self._outbox.nbytes:
            self._write()
        self._read_on_soon()

    def _on_tick(self) -> None:
        if self.closed or (self.proved and not self._finishing):
            return
        if self._ticker.ticks < (FINISH_TICKS if self.proved else OPEN_TICKS):
            self._ticker.go_on(self._on_tick)
        elif self._tell_listener and not self.proved:
            self._refuse("it did not finish the handshake in time")
        else:
            self.go_down("timed out")

    # Carrying frames.

    def _watch_rate(self) -> None:
        if self._is_remote and (sock := self._sock) is not None:
            self._network.rate_caps.watch(sock, self._flow)

    def _write(self) -> None:
        if (sock := self._sock) is None:
            return
        try:
            self._outbox.write(sock)
        except OSError:
            self._stop_sending()
        if self._awaits_room != bool(self._outbox.nbytes):
            self._awaits_room = not self._awaits_room
            if self._awaits_room:
                self._loop.watch_writable(sock.fileno(), self._write)
            else:
                self._loop.unwatch_writable(sock.fileno())
        if self._finishing:
            self._ticker.ticks = 0
            if not self._outbox.nbytes:
                # Closing with input unread would reset the connection and lose the tail of our output.
                _shut(self._sock, socket.SHUT_WR)

    def _on_readable(self) -> None:
        if not self.proved:
            self._shake_hands()
        elif not self._will_read_on:
            self._read()

    def _read(self) -> None:
        # uvloop reports a failed socket only once. So never count on being called again: read until
        # the socket says that it is empty, or else book another turn.
        self._will_read_on = False
        allowance = BYTES_A_TURN
        for _ in range(READS_A_TURN):
            if (sock := self._sock) is None:
                return
            if self._wants_threads and self._inbox and self._may_have_threads():
                return self._start_threads()
            if self._held:
                self._parked = True
                return self._loop.unwatch(sock.fileno())
            try:
                count = self._inbox.read(sock) if self._inbox else len(sock.recv(READ_BYTES))
            except BlockingIOError:
                return
            except ssl.SSLError as error:
                return self._refuse(f"TLS rejected what it sent ({error.reason})")
            except OSError as error:
                return self.go_down(error)
            self._received += count
            self._deliver()
            if not count:
                return self.go_down("the peer hung up")
            allowance -= count
            if allowance <= 0:
                break
        self._read_on_soon()

    def _read_on_soon(self) -> None:
        if not self._will_read_on:
            self._will_read_on = True
            self._loop.soon(self._read)

    def _deliver(self) -> None:
        while self._inbox and not (self._wants_threads and self._may_have_threads()):
            try:
                arrived = self._inbox.pop(self._place)
            except BadFrame as error:
                return self._refuse(str(error))
            except MemoryError:
                return self._refuse("there is no memory for what it would send")
            if arrived is None or not self._inbox:  # `place` may have closed the link
                return
            if type(arrived[0]) not in ABOUT_THE_LINK or not self._takes(arrived[0]):
                self._known = True
                self.receiver.on_message(self, *arrived)
            del arrived  # so that its memory can take the next payload

    def _takes(self, message: Message) -> bool:
        if isinstance(message, FrameNumber):
            self._next_number = message.number + 1
            return True
        # Without threads a link stays one connection, whatever the peer wants.
        return isinstance(message, WantStripes) or self._network.takes(self, message, not self._known)

    def _place(self, message: Message, nbytes: int) -> Bytes:
        self._known = self._known or not isinstance(message, Padding)
        return self.receiver.place(self, message, nbytes)

    # Carrying frames on threads.

    @property
    def card(self) -> str:
        return self._path.card if self._path else self.peer.rpartition(":")[0]

    def become_stripe(self) -> TcpStripe:
        stripe = self._give_up_socket()
        self.close()
        return stripe

    def _may_have_threads(self) -> bool:
        return self.proved and self._sending

    def _start_threads(self) -> None:
        paths = self._network.cards.to_stripe_over(self.peer, self._path) if self._path else []
        calls = self.dial_beside, self._place_for_thread, self._on_frame, self._on_threads_ended
        self.striping = Striping(
            self._network.striping, self._give_up_socket(), self._next_number, paths, *calls
        )

    def _give_up_socket(self) -> TcpStripe:
        assert self._sock and self._inbox
        _unwatch(self._loop, self._sock)
        stripe = TcpStripe(self._sock, self._inbox, self._outbox, self.card)
        self._outbox, self._sock, self._inbox = Outbox(), None, None
        return stripe

    def dial_beside(self, path: NetworkPath, receiver: Receiver) -> "SocketLink":
        link = SocketLink(self._network, self.peer, receiver, tls=self._dials_with_tls)
        link._connect_by([path])
        return link

    def _place_for_thread(self, message: Message, nbytes: int) -> Bytes:
        if self.closed or self._finishing:
            return np.empty(nbytes, np.uint8)
        return self.receiver.place(self, message, nbytes)

    def _on_frame(self, message: Message, payload: Bytes) -> None:
        if not (self.closed or self._finishing or self._network.takes(self, message, is_first=False)):
            self._received += 1 + len(payload)
            self.receiver.on_message(self, message, payload)

    def _on_threads_ended(self, failure: Exception | None) -> None:
        if self.closed:
            return
        if isinstance(failure, BadFrame | ssl.SSLError | MemoryError):
            self._refuse(str(failure) or "there is no memory for what it would send")
        elif failure is None or isinstance(failure, OSError):
            self.go_down(failure or "the peer hung up")
        else:
            raise failure

    # Ending.

    def _stop_sending(self) -> None:
        self._sending = False
        self._outbox.clear()
        _shut(self._sock, socket.SHUT_WR if self._lent_memory else socket.SHUT_RDWR)

    def _refuse(self, reason: str) -> None:
        self._network.complain(self.peer, reason)
        if self._lent_memory and self._known:
            self._inbox = None  # whatever else it says is thrown away
            self._stop_sending()
        else:
            self.go_down(reason)

    def go_down(self, why: object = "it never came up") -> None:
        if not self.closed:
            log.debug("The link with %s is down: %s", self.peer, why)
            self.close()
            if self._known:
                self.receiver.on_down(self)


def _is_overdue(sock: Stream, handshake: Handshake, ticks: int) -> bool:
    if handshake.greeted or sock.family == socket.AF_UNIX:
        return ticks >= CROWDED_TICKS
    return sockets.unanswered_s(sock) >= TICK_S


def _shut(sock: Stream | None, how: int) -> None:
    if sock is not None:
        with suppress(OSError):
            sock.shutdown(how)


def _unwatch(loop: Loop, sock: Stream) -> None:
    loop.unwatch(sock.fileno())
    loop.unwatch_writable(sock.fileno())
