"""The links that carry gradients between stagers: one for each pair, made when needed and closed when idle.

A link is retired by a Bye each way, so nothing in flight is lost. Any other end may have lost
something, and is reported so that it can be sent again.
"""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver
from headrace.core.messages import Bye, Hail, Message, Slice, WantSlices, Withdrawn
from headrace.protocol.round.transits import Transits
from headrace.stager.view import View

IDLE_S, CROWDED_IDLE_S = 30.0, 1.0
STALE_S = 0.8
MAX_BACKLOG_MODELS = 4


class GradientLinks(Receiver):
    def __init__(
        self,
        view: View,
        place: Callable[[Link, Slice, int], Bytes],
        on_message: Callable[[int, Message, Bytes], None],
        on_broken: Callable[[int], None],
    ) -> None:
        self._view, self._place, self._on_message, self._on_broken = view, place, on_message, on_broken
        self._current: dict[int, Link] = {}
        self._peers: dict[Link, int] = {}  # retired links too
        self._dialled: set[Link] = set()
        self._busy: set[int] = set()
        self._suspected_since: dict[int, float] = {}
        self._swept_at = 0.0
        self.transits = Transits()

    def send(self, peer: int, message: Message, payload: Any | None) -> None:
        if peer not in self._current:
            if peer not in self._view.members:
                return
            link = self._current[peer] = self._view.dial(peer, "gradients", self)
            self._adopt(link, peer)
            self._dialled.add(link)
        self._busy.add(peer)
        if isinstance(message, Slice):
            message = replace(message, sent_at=self._view.host.now())
        if payload is not None:
            self._view.load.note("out", payload.nbytes, self._view.version)
        self._current[peer].send(message, *(() if payload is None else (payload,)))

    def cancel(self, keep: Callable[[Message], bool]) -> None:
        for link in self._peers:
            link.cancel(keep)

    def peer_of(self, link: Link) -> int:
        """The stager at the other end, or 0 once the link has gone."""
        return self._peers.get(link, 0)

    def fence(self, link: Link) -> None:
        """Break a link, even in the middle of a frame. Both ends then send again what it may have lost."""
        if link in self._peers:
            peer = self._peers[link]
            link.close()
            self.on_down(link)
            # The peer takes a link that we had retired to have ended well, so it must see the other break.
            if current := self._current.get(peer):
                self.fence(current)

    def accept(self, link: Link, peer: int) -> None:
        link.receiver = self
        self._adopt(link, peer)
        rival = self._current.get(peer)
        if rival in self._dialled and self._view.me < peer:  # both dialled at once: the lower id's stays
            return link.send(Bye())
        if rival is not None:
            rival.send(Bye())
        self._current[peer] = link

    def tick(self) -> None:
        view = self._view
        limit = MAX_BACKLOG_MODELS * (view.layout.model.nbytes if view.layout.model else 0) + (1 << 20)
        # After a cut, TCP may back off for seconds more. A new link does not.
        suspected = (
            set(view.assignment.round.suspected).difference(view.assignment.round.returning)
            if view.assignment
            else set()
        )
        self._suspected_since = {
            stager: self._suspected_since.get(stager, view.clock()) for stager in suspected
        }
        stale = {stager for stager, since in self._suspected_since.items() if view.clock() - since > STALE_S}
        uses_threads = view.uses_threads
        for link, peer in list(self._peers.items()):
            view.slices_from.look(link, peer)
            if uses_threads:  # the link may be older than our knowledge of the model
                link.use_threads()
            if (
                link.backlog > limit
                or peer in stale
                or view.me in stale
                or (link in self._dialled and peer not in view.members)
            ):
                self.fence(link)
        # One layout needs a row and a column of links. Any more are left over from earlier layouts.
        groups = view.layout.groups
        crowded = bool(groups) and len(self._current) > len(groups) + len(groups[view.group])
        if view.clock() - self._swept_at > (CROWDED_IDLE_S if crowded else IDLE_S):
            for peer in [peer for peer in self._current if peer not in self._busy]:
                self._current.pop(peer).send(Bye())
            self._busy, self._swept_at = set(), view.clock()

    def place(self, link: Link, message: Message, nbytes: int) -> Bytes:
        if isinstance(message, Slice):
            self.transits.note_header(self.peer_of(link), message.sent_at, self._view.host.now())
            return self._place(link, message, nbytes)
        return super().place(link, message, nbytes)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        peer, view = self._peers[link], self._view
        if isinstance(message, Slice):
            self.transits.note_slice(peer, message.sent_at, view.version, view.host.now())
            view.load.note("in", len(payload), view.version)
        elif isinstance(message, Hail):
            view.slices_from.pass_over(link)
        elif not isinstance(message, WantSlices | Withdrawn):
            return self._retire(link, peer)
        self._busy.add(peer)
        self._on_message(peer, message, payload)

    def _retire(self, link: Link, peer: int) -> None:
        if self._current.get(peer) is link:
            link.send(Bye())
        link.finish()
        self._forget(link)

    def on_down(self, link: Link) -> None:
        self._on_broken(self._forget(link))

    def _adopt(self, link: Link, peer: int) -> None:
        self._peers[link] = peer
        if self._view.uses_threads:
            link.use_threads()

    def _forget(self, link: Link) -> int:
        peer = self._peers.pop(link)
        self._dialled.discard(link)
        self.transits.forget(peer)
        if self._current.get(peer) is link:
            del self._current[peer]
        return peer
