"""Asks other feeders for pieces, on a few links at a time.

A lender has at most one link, which carries the requests that had waited for it and is then closed. So one
that has paused holds up only the samples that need it, and no two feeders wait for each other.
"""

import logging
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from headrace.core.columns import Bytes, Indices
from headrace.core.host import Host, Link, Receiver
from headrace.core.messages import LentPieces, Message, WantMorePieces, WantPieces
from headrace.core.messages.pieces import Box
from headrace.feeder.assembly import BorrowedBox, PutAssembly
from headrace.feeder.joiner import TilePatch
from headrace.feeder.particles import ParticleSource

BORROWER_LINKS = 16
MOST_QUEUED = 32  # requests for one lender that answers, before no more puts are begun

log = logging.getLogger(__name__)


@dataclass(slots=True)
class PieceRequest:
    assembly: PutAssembly
    boxes: list[Box]  # the lender's, by the atlas
    rows: Indices  # the tiles that lack cells. Once it is sent, only those that the boxes touch.


@dataclass(slots=True)
class _LenderCall:
    address: str
    requests: deque[PieceRequest]  # the first has been sent
    heard_at: float
    patches: list[TilePatch] = field(default_factory=list)  # of a box whose last page has yet to come
    particles: list[tuple[int, ParticleSource]] = field(default_factory=list)  # likewise, by species


class Borrower(Receiver):
    def __init__(
        self, host: Host, clock: Callable[[], float], on_news: Callable[[PutAssembly], None]
    ) -> None:
        """`on_news` is told of each assembly that has become covered or refused, or has had all answers."""
        self._host, self._clock, self._on_news = host, clock, on_news
        self._waiting: dict[str, deque[PieceRequest]] = {}  # by address, the oldest first
        self._calls: dict[Link, _LenderCall] = {}
        self._answered_at: dict[str, float] = {}  # by address, until it has been silent for a while
        self._failed_at: dict[str, float] = {}  # by address: the last link that broke, if nothing came since

    @property
    def is_behind(self) -> bool:
        """Whether requests queue for a lender that does answer. A silent one holds up no other's."""
        return any(
            len(call.requests) + len(self._waiting.get(call.address, ())) >= MOST_QUEUED
            for call in self._calls.values()
            if call.address in self._answered_at
        )

    def is_in_line(self, assembly: PutAssembly) -> bool:
        """Whether it waits for a lender that is at worst slow: its last link did not fail."""
        return any(address not in self._failed_at for address in assembly.asking)

    def ask(self, address: str, request: PieceRequest) -> None:
        """Call `dial` after the last."""
        request.assembly.asking.add(address)
        self._waiting.setdefault(address, deque()).append(request)

    def dial(self) -> None:
        while len(self._calls) < BORROWER_LINKS:
            called = {call.address for call in self._calls.values()}
            if (address := next((each for each in self._waiting if each not in called), None)) is None:
                return
            call = _LenderCall(address, self._waiting.pop(address), self._clock())
            if want := self._next_want(call):
                link = self._host.dial(address, self, bulk=True)
                self._calls[link] = call
                link.send(want)

    def hang_up(self, patience_s: float) -> None:
        """On lenders that nobody waits for any more, and on those that were silent for twice the patience.

        That is longer than a link may take to open, so a starved lender is not dialled again and again.
        """
        now, silent_s = self._clock(), 2 * patience_s
        self._answered_at = {each: at for each, at in self._answered_at.items() if at >= now - patience_s / 2}
        self._failed_at = {each: at for each, at in self._failed_at.items() if at >= now - 2 * silent_s}
        for address, requests in list(self._waiting.items()):
            if waiting := deque(request for request in requests if not request.assembly.is_over):
                self._waiting[address] = waiting
            else:
                del self._waiting[address]
        for link, call in list(self._calls.items()):
            if call.heard_at < now - silent_s or all(each.assembly.is_over for each in call.requests):
                self.on_down(link)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        call = self._calls[link]
        if not isinstance(message, LentPieces):
            return self.on_down(link)
        call.heard_at, assembly = self._clock(), call.requests[0].assembly
        self._answered_at[call.address] = call.heard_at
        self._failed_at.pop(call.address, None)
        try:
            self._take(call, message, payload)
        except (ValueError, TypeError, IndexError) as error:
            log.warning("The pieces from %s make no sense: %s", call.address, error)
            return self.on_down(link)
        if assembly.refusal or assembly.is_covered:
            self._on_news(assembly)
        if not (message.is_last or assembly.is_over):
            return link.send(WantMorePieces())
        self._finish_request(call)
        if want := self._next_want(call):
            link.send(want)
        else:
            self.on_down(link)

    def on_down(self, link: Link) -> None:
        link.close()
        call = self._calls.pop(link)
        if not all(request.assembly.is_over for request in call.requests):
            self._failed_at[call.address] = self._clock()
        while call.requests:
            self._finish_request(call)
        self.dial()

    def _take(self, call: _LenderCall, message: LentPieces, payload: Bytes) -> None:
        request, at, whole = call.requests[0], 0, []
        if (assembly := request.assembly).is_over:
            return
        assembly.refusal = assembly.refusal or message.refusal
        for lent in message.boxes:
            patches, at = assembly.unpack(lent, request.rows, payload, at)
            particles, at = assembly.unpack_particles(lent, request.rows, payload, at)
            call.patches += patches
            call.particles += particles
            if lent.is_last:
                whole.append(BorrowedBox(lent, call.patches, call.particles))
                call.patches, call.particles = [], []
        if assembly.add(whole):
            assembly.heard_at = call.heard_at

    def _next_want(self, call: _LenderCall) -> WantPieces | None:
        while call.requests:
            request = call.requests[0]
            if not (assembly := request.assembly).is_over:
                boxes, request.rows = assembly.to_ask(request.boxes, request.rows)
                if boxes:
                    corners = assembly.corners[request.rows].astype("<i8").tobytes()
                    return WantPieces(assembly.loans.history, boxes, corners)
            self._finish_request(call)
        return None

    def _finish_request(self, call: _LenderCall) -> None:
        assembly, call.patches, call.particles = call.requests.popleft().assembly, [], []
        assembly.asking.discard(call.address)
        if not assembly.asking:
            self._on_news(assembly)
