"""A node's network cards: their addresses, the paths that they make to a peer, and which of those work.

A stager with `staging.cards` listens on each, and its address lists them after the usual one, with commas.
A card that the node lacks leaves its place empty. Two nodes' cards in the same place make a *path*.
"""

import fcntl
import random
import socket
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from headrace.core.errors import HeadraceError
from headrace.transport import sockets
from headrace.transport.logs import log
from headrace.transport.loop import Loop

NEXT_PATH_S = 0.1  # for a path to connect, before the next is tried beside it
FIRST_REST_S, LONGEST_REST_S = 2.0, 64.0
SIOCGIFADDR = 0x8915


class NetworkPath(NamedTuple):
    endpoint: sockets.Endpoint
    source: str = ""  # our card's IP address; if empty, the kernel chooses

    @property
    def card(self) -> str:
        """The peer's, by its IP address."""
        return str(self.endpoint.target[0])


def addresses_of(names: Sequence[str]) -> list[str]:
    """Each card's IP address, or "" if it has none: one failed card must not keep a stager from starting."""
    found = list(map(_address_of, names))
    if names and not any(found):
        present = ", ".join(name for _, name in socket.if_nameindex() if _address_of(name))
        raise HeadraceError(
            f"None of the network cards {', '.join(names)} has an IPv4 address on this node: "
            f"correct staging.cards in run.toml. These have one: {present}."
        )
    for name in (name for name, address in zip(names, found, strict=True) if not address):
        log.warning("This node has no network card %s with an IPv4 address, and goes on without it", name)
    return found


def _address_of(name: str) -> str:
    with suppress(OSError), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        return socket.inet_ntoa(fcntl.ioctl(sock, SIOCGIFADDR, name.encode().ljust(40, b"\0"))[20:24])
    return ""


class Cards:
    """A path that has failed *rests*, and for twice as long each time, since trying it may cost a round."""

    def __init__(self, own: Sequence[str] = (), now: Callable[[], float] = time.monotonic) -> None:
        self.own, self._now = own, now
        self._rests: dict[str, tuple[float, float]] = {}  # by the peer's card: until when, and for how long

    def in_order(self, address: str, usual: sockets.Endpoint, *, prefer_cards: bool) -> list[NetworkPath]:
        """The paths for a link's first connection. With no cards of our own, the peer's are to fall back on.

        The cards' order is random, since the peer may have found one to be bad while we have not.
        """
        paths = sorted(self._paths_to(address), key=lambda _: random.random())
        paths.insert(len(paths) if prefer_cards and self.own else 0, NetworkPath(usual))
        return sorted(paths, key=lambda path: self.is_resting(path.card))

    def to_stripe_over(self, address: str, first: NetworkPath) -> list[NetworkPath]:
        return (self._paths_to(address) if self.own else []) or [first]

    def _paths_to(self, address: str) -> list[NetworkPath]:
        theirs, paths = address.split(",")[1:], []
        for far, near in zip(theirs, self.own or [""] * len(theirs), strict=False):
            if near or not self.own:
                with suppress(OSError):
                    paths.append(NetworkPath(sockets.resolve(far, look_up=False), near))
        return paths

    def rest(self, card: str) -> float:
        """Returns for how long."""
        now = self._now()
        self._rests = {each: rest for each, rest in self._rests.items() if now < rest[0] + LONGEST_REST_S}
        if not self.is_resting(card):
            rest_s = min(2 * self._rests[card][1], LONGEST_REST_S) if card in self._rests else FIRST_REST_S
            self._rests[card] = now + rest_s, rest_s
        return self._rests[card][0] - now

    def leave_out(self, card: str) -> None:
        rest_s = self.rest(card)
        log.warning("The way to the network card at %s is cut or slow: left out for %.0f s", card, rest_s)

    def has_rested(self, card: str) -> bool:
        return card in self._rests

    def is_resting(self, card: str) -> bool:
        return card in self._rests and self._now() < self._rests[card][0]


class Connecting:
    """Connects by whichever of some paths answers first. The earlier ones get a head start."""

    def __init__(
        self,
        loop: Loop,
        paths: list[NetworkPath],
        lost_after_s: float,
        connected: Callable[[socket.socket, NetworkPath], None],
        failed: Callable[[], None],
    ) -> None:
        """Neither function is called before this has returned."""
        self._loop, self._untried, self._lost_after_s = loop, paths[::-1], lost_after_s
        self._connected, self._failed = connected, failed
        self._trying: set[socket.socket] = set()
        self._is_over = False
        self._try_next()

    def abandon(self) -> None:
        self._is_over = True
        while self._trying:
            sock = self._trying.pop()
            self._loop.unwatch_writable(sock.fileno())
            sockets.close(sock)

    def _try_next(self) -> None:
        while self._untried and not self._is_over:
            path = self._untried.pop()
            try:
                sock = sockets.connect(path.endpoint, self._lost_after_s, path.source)
            except OSError as error:
                log.debug("Cannot dial %s: %s", path.endpoint.target, error)
                continue
            self._trying.add(sock)
            self._loop.watch_writable(sock.fileno(), partial(self._on_answer, sock, path))
            if self._untried:
                self._loop.after(NEXT_PATH_S, self._try_next)
            return
        if not self._trying and not self._is_over:
            self._is_over = True
            self._loop.after(0, self._failed)

    def _on_answer(self, sock: socket.socket, path: NetworkPath) -> None:
        if sock not in self._trying:
            return
        self._trying.remove(sock)
        self._loop.unwatch_writable(sock.fileno())
        try:
            sockets.check_connected(sock)
        except OSError as error:
            log.debug("Cannot dial %s: %s", path.endpoint.target, error)
            sockets.close(sock)
            self._try_next()
        else:
            self.abandon()
            self._connected(sock, path)
