"""A stager that is about to end hands all that its reservoirs hold to a few others, its *heirs*.

Each block goes to one heir, whose block is then no copy unless the giver's was, so a retrain still finds it.
What a retrain has undone goes too, and its heir serves it again. Blocks go in the order of a fair draw.

The bequest is over when every block has a receipt. Any stager may be an heir, unless it is leaving too. One
that can take no more says how many it took, and the rest go to another. If a link breaks instead, the blocks
without a receipt may have arrived, so they go to another as copies: a retrain serves none twice (I13).
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from math import inf
from typing import NamedTuple

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import Bequest, Inherited, Message, PastBlock
from headrace.core.settings.config import MB
from headrace.core.stored.eras import Use
from headrace.stager.past.choices import Excerpt, FairDraw, Reservoirs
from headrace.stager.past.files import bytes_in
from headrace.stager.past.heir import Heir
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.view import TICK_S, View

MOST_HEIRS = 4  # at a time
# That one heir is sent ahead of its receipts. It sends those between its turns, so this also bounds a turn.
WINDOW_BYTES, WINDOW_BLOCKS = 16 * MB, 256


class _Sent(NamedTuple):
    excerpt: Excerpt
    is_doubtful: bool  # another heir may have it
    first: int  # its messages, as they are counted on the link
    stop: int
    samples: int
    nbytes: int


@dataclass(slots=True)
class _Share:
    """What is on its way to one heir."""

    heir: int
    heard_at: float
    is_accepted: bool = False
    messages: int = 0
    unanswered: deque[_Sent] = field(default_factory=deque)
    nbytes: int = 0  # of those


class Testator(Receiver):
    """The giver's side. What comes into the reservoirs after it was made is no part of the bequest."""

    def __init__(self, view: View, reservoirs: Reservoirs, undone: UndoneSamples) -> None:
        self._view, self._reservoirs, self._undone = view, reservoirs, undone
        eras = [era.number for era in reservoirs[Use.REPLAY].eras]
        self._draw = FairDraw(reservoirs, (eras, eras), (inf, inf), view.host.random, undone)
        self._excerpts = self._draw.excerpts()
        self._next: deque[tuple[Excerpt, bool]] = deque()  # each with whether it is doubtful
        self._shares: dict[Link, _Share] = {}
        self._unasked: list[int] = []
        self._ask_at = 0.0
        self.samples_left = self._draw.samples  # that have no receipt, or have been let go since
        self.moved_at = -inf

    @property
    def is_over(self) -> bool:
        return not (self._has_more() or any(share.unanswered for share in self._shares.values()))

    @property
    def has_heirs(self) -> bool:
        return any(share.is_accepted for share in self._shares.values())

    def _has_more(self) -> bool:
        if not self._next:
            self._next.extend((excerpt, False) for excerpt in islice(self._excerpts, 1))
        return bool(self._next)

    def tick(self, takers: list[int], is_choosy: bool) -> None:
        """`takers` are asked first. While `is_choosy`, undone samples go only where they can be served."""
        view, now = self._view, self._view.clock()
        for link, share in list(self._shares.items()):
            is_awaited = share.unanswered or not share.is_accepted
            if is_awaited and now > share.heard_at + view.config.run.lost_after_s / 2:
                self.on_down(link)
            elif share.is_accepted:
                self._send(link, share)
        if now >= self._ask_at and len(self._shares) < MOST_HEIRS and self._has_more():
            self._ask_at = now + TICK_S
            needs_trainer = is_choosy and bool(self._undone.samples or self._reservoirs[Use.REPLAY].sweeps)
            for heir in self._next_to_ask(takers):
                self._shares[link := view.dial(heir, "past", self)] = _Share(heir, now)
                link.send(Bequest(view.restore, needs_trainer))

    def _next_to_ask(self, takers: list[int]) -> list[int]:
        """The takers that use most samples, and then all other stagers in turn."""
        view = self._view
        assert view.assignment is not None
        others = view.members.keys() - {view.me, *(share.heir for share in self._shares.values())}
        self._unasked = [each for each in self._unasked if each in others]
        if not self._unasked:
            weights = view.assignment.samples.demand_weights
            self._unasked = view.host.random.sample(sorted(others), len(others))
            self._unasked.sort(key=lambda each: (each not in takers, -weights.get(each, 0.0)))
        count = MOST_HEIRS - len(self._shares)
        asked, self._unasked = self._unasked[:count], self._unasked[count:]
        return asked

    def _send(self, link: Link, share: _Share) -> None:
        if not share.unanswered:
            share.heard_at = self._view.clock()
        while len(share.unanswered) < WINDOW_BLOCKS and share.nbytes < WINDOW_BYTES and self._has_more():
            excerpt, is_doubtful = self._next.popleft()
            pieces, block, first = self._draw.cut(excerpt), excerpt.block, share.messages
            is_carried = excerpt.use is Use.REPLAY and block.is_carried
            is_original = excerpt.use is Use.REPLAY and not (block.is_copy or is_carried or is_doubtful)
            for label, schema, parts in pieces:
                link.send(PastBlock(checksum(*parts), label, schema, is_original, is_carried), *parts)
            share.messages += len(pieces)
            share.nbytes += (nbytes := bytes_in(pieces))
            samples = sum(len(piece.label.span) for piece in pieces)
            share.unanswered.append(_Sent(excerpt, is_doubtful, first, share.messages, samples, nbytes))
        if (
            share.unanswered and share.unanswered[0].first == share.messages
        ):  # all had gone: no receipt is due
            share.unanswered.clear()
            self.moved_at = self._view.clock()

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if not isinstance(message, Inherited):
            return self.on_down(link)
        share = self._shares[link]
        share.heard_at = self._view.clock()
        if share.unanswered and not message.is_last:
            self.moved_at = share.heard_at
        while share.unanswered and share.unanswered[0].stop <= message.blocks:
            sent = share.unanswered.popleft()
            share.nbytes -= sent.nbytes
            self.samples_left -= sent.samples
        if message.is_last:
            return self._end(link, taken=message.blocks)
        share.is_accepted = True
        self._send(link, share)

    def on_down(self, link: Link) -> None:
        self._end(link, taken=inf)

    def _end(self, link: Link, taken: float) -> None:
        """The heir has taken no more than so many messages."""
        link.close()
        for sent in self._shares.pop(link).unanswered:
            self._next.append((sent.excerpt, sent.is_doubtful or sent.first < taken))


class Legatee(Receiver):
    """An heir's side of one link. It takes blocks while `may_take`, which it asks before each."""

    def __init__(self, view: View, link: Link, heir: Heir, may_take: Callable[[], bool]) -> None:
        self._view, self._link, self._heir, self._may_take = view, link, heir, may_take
        self._taken = self._answered = 0
        self._received = -1  # bytes, as of the last receipt
        self.is_over = False
        link.receiver = self
        self.answer()

    def answer(self) -> None:
        """Call it at each tick too, as a large block may take longer to arrive than the giver would wait."""
        if self.is_over:
            return
        if not self._may_take():
            self.is_over = True
            self._link.send(Inherited(self._taken, is_last=True))
        elif self._link.received != self._received or self._taken != self._answered:
            self._answered, self._received = self._taken, self._link.received
            self._link.send(Inherited(self._taken, is_last=False))

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if self.is_over or not self._may_take():
            return self.answer()  # the giver hangs up
        if not self._heir.take_message(message, payload):
            return self.on_down(link)
        self._taken += 1
        if self._taken == self._answered + 1:
            self._view.host.after(0, self.answer)

    def on_down(self, link: Link) -> None:
        link.close()
        self.is_over = True
