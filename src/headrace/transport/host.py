"""`RealHost`, the implementation of `core.host.Host` on real sockets, uvloop and the system's clock."""

import socket
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from random import Random

from headrace.core.host import Link, Receiver
from headrace.core.messages import OwnCards
from headrace.core.settings.run import Run
from headrace.transport.cards import Cards
from headrace.transport.detours import Detours
from headrace.transport.keeper_addresses import keeper_addresses
from headrace.transport.link import LinkContext, SocketLink
from headrace.transport.listener import Listener
from headrace.transport.loop import Loop
from headrace.transport.role_names import RoleNames
from headrace.transport.sockets import Endpoint, own_address, resolve
from headrace.transport.tls import contexts

FRESH_S = 10.0
MAX_NAMES = 16384

Answer = Callable[[Endpoint | OSError], None]

__all__ = ["RealHost", "own_address"]


class Names:
    """Turns addresses into endpoints without ever holding up the loop.

    An old answer is used while a new one is sought, so a name server that is down stops nothing.
    """

    def __init__(self, loop: Loop) -> None:
        self._loop = loop
        self._known: dict[str, tuple[Endpoint, float]] = {}
        self._asking: dict[str, list[Answer]] = {}

    def find(self, address: str, answer: Answer) -> None:
        """Resolve an address and call `answer`, at once if no look-up is needed."""
        endpoint, found_at = self._known.get(address, (None, 0.0))
        if endpoint is None:
            with suppress(OSError):
                endpoint = resolve(address, look_up=False)
        elif time.monotonic() - found_at > FRESH_S:
            self._ask(address)
        if endpoint is None:
            self._ask(address).append(answer)
        else:
            answer(endpoint)

    def _ask(self, address: str) -> list[Answer]:
        if address not in self._asking:
            self._asking[address] = []
            # Not one of the loop's workers: a look-up that hangs must hold up neither the disk nor exit.
            threading.Thread(target=self._look_up, args=(address,), daemon=True).start()
        return self._asking[address]

    def _look_up(self, address: str) -> None:
        result: Endpoint | OSError
        try:
            result = resolve(address)
        except OSError as error:
            result = error.with_traceback(None)
        self._loop.post(lambda: self._found(address, result))

    def _found(self, address: str, result: Endpoint | OSError) -> None:
        if len(self._known) >= MAX_NAMES:
            self._known.clear()
        if isinstance(result, Endpoint):
            self._known[address] = result, time.monotonic()
        for answer in self._asking.pop(address):
            answer(result)


class RealHost:
    """Give several hosts one `loop`, such as the first one's, and running any of them runs them all."""

    def __init__(self, run: Run, loop: Loop | None = None, cards: Sequence[str] = ()) -> None:
        """`cards` are the IP addresses of the network cards to listen on too, and to stripe links over."""
        self._owns_loop = loop is None
        self.loop = loop = loop or Loop()
        self.random = Random()
        self.now, self.wall = time.monotonic, time.time
        self.after, self.in_thread = loop.after, loop.in_thread
        self.watch, self.unwatch = loop.watch, loop.unwatch
        self.run, self.stop = loop.run, loop.stop
        self._network = LinkContext(
            loop, run.link_key, contexts(run), run.config.run.lost_after_s, cards=Cards(cards)
        )
        self._keeper_addresses = self._network.keepers = keeper_addresses(run)
        self._bulk_under_tls = run.config.run.tls == "all"
        self._names, self._detours = Names(loop), Detours(loop, self._network.cards)
        self._network.watch = self._detours.watch
        self._own_cards: OwnCards | None = None
        self._listeners: list[Listener] = []

    def dial(self, address: str, receiver: Receiver, *, bulk: bool = False) -> Link:
        address = self._keeper_addresses.locate(address)
        link = SocketLink(self._network, address, receiver, tls=self._bulk_under_tls or not bulk)
        self._names.find(address, link.connect)
        if "," in address:
            self._detours.watch(link)
            if self._own_cards:
                link.send(self._own_cards)
        return link

    def on_replacement(self, callback: Callable[[], None]) -> None:
        """It is called whenever a link brings news of a keeper's replacement."""
        self._network.on_replacement = callback

    def failed_cards(self) -> list[str]:
        stripings = (link.striping for link in self._network.links if link.striping)
        return sorted(self._detours.failed_cards.union(*(each.failed_cards for each in stripings)))

    def sockets(self) -> int:
        return sum(len(link.striping.stripes) if link.striping else 1 for link in self._network.links)

    def listen(self, address: str, receiver: Receiver, *, limit: int, share_fd: int | None = None) -> str:
        """Returns the address as bound, which differs if the port was 0.

        At most `limit` accepted links are open at a time. Each Unix peer is given `share_fd` once proved.
        """
        listener = Listener(self._network, address, receiver, limit, share_fd)
        self._listeners.append(listener)
        return listener.address

    def listen_on_cards(self, ip: str, receiver: Receiver, *, limit: int) -> str:
        """As `listen`, at a free port of `ip` and of each network card. Returns an address of them all."""
        ips = [ip, *self._network.cards.own]
        bound = {each: self.listen(f"{each}:0", receiver, limit=limit) for each in dict.fromkeys(ips) if each}
        address = ",".join(bound.get(each, "") for each in ips)
        if len(ips) > 1 and not self._own_cards:  # the peer could not look a name up without waiting
            usual_ip, port = resolve(address).target[:2]
            self._own_cards = OwnCards(f"[{usual_ip}]:{port},{address.partition(',')[2]}")
        return address

    def listen_as(self, names: RoleNames, receiver: Receiver, *, limit: int, share_fd: int) -> None:
        """As `listen`, at each of a role's names on its node."""
        listeners: dict[socket.socket, Listener] = {}

        def take(sock: socket.socket) -> None:
            address = "@" + sock.getsockname()[1:].decode()
            listeners[sock] = Listener(self._network, address, receiver, limit, share_fd, sock)
            self._listeners.append(listeners[sock])

        def retire(sock: socket.socket) -> None:
            self._listeners.remove(listeners[sock])
            listeners.pop(sock).close()

        names.serve(self.after, take, retire)

    def close(self) -> None:
        """Release every socket, for a process that goes on without this host."""
        for listener in self._listeners:
            listener.close()
        for link in list(self._network.links):
            link.close()
        if self._owns_loop:
            self.loop.close()
