"""Decides which stripes a link on threads has, and when one of them has failed. See journal/stripes.md.

The dialer adds a stripe for each path between the two nodes' cards. It adds more on the same paths only if
they are so fast that a thread limits them, so a link over one ordinary card stays one connection, and only
while the node has cores that its links leave idle. Each stripe is dialled as a link of its own, with the same
handshake and TLS as the first, and then hands its socket over.

A card may fail silently, or become very slow. The sender sees that in what the kernel has delivered, and
breaks the link, whose owner sends again what it may have lost. The next link takes the paths that answer, and
keeps trying the others. A link is looked at only while it has something to send.
"""

import os
import secrets
import time
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import permutations
from typing import Any, Protocol

from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver
from headrace.core.messages import AddStripe, Message, WantStripes
from headrace.core.settings.config import MOST_CARDS
from headrace.transport.cards import Cards, NetworkPath
from headrace.transport.link_threads import LinkThreads
from headrace.transport.logs import log
from headrace.transport.loop import Loop
from headrace.transport.rate_caps import RateCaps
from headrace.transport.stripe import Place, TcpStripe, Traffic

LOOK_EVERY_S = 0.1
LOOKS_TO_FAIL = 4  # longer than TCP takes to send a lost packet again
LOOKS_TO_RETRY = 10
FAR_SLOWER = 8  # than another card. Up to there a card still adds more than its last frame holds up.
THREAD_BYTES_S = 0.8e9  # a stripe that is faster than this, and has a queue, may be limited by its threads
MOST_STRIPES_A_PATH = 4
# Of its cores, a node gives this share to reading stripes. Writers, sums and trainers need the rest.
READERS_SHARE, MOST_READERS = 2 / 3, 16


class JoiningLink(Link, Protocol):
    @property
    def card(self) -> str:
        """The peer's, by its IP address."""

    def become_stripe(self) -> TcpStripe:
        """Close as a link, but leave the socket open."""


@dataclass
class StripingContext:
    """What all of a host's links on threads have in common."""

    loop: Loop
    cards: Cards
    rate_caps: RateCaps
    named: dict[int, "Striping"] = field(default_factory=dict)  # the accepted ones that stripes may join
    links: int = 0
    readers: int = field(default_factory=lambda: round(READERS_SHARE * len(os.sched_getaffinity(0))))

    @property
    def most_stripes_a_path(self) -> int:
        """So a node with many peers has one connection to each card of each."""
        return max(1, min(MOST_STRIPES_A_PATH, min(self.readers, MOST_READERS) // self.links))


@dataclass
class StripeHealth:
    card: str
    delivered: int
    recent: deque[int] = field(default_factory=lambda: deque(maxlen=LOOKS_TO_FAIL))  # at its last busy looks
    waited: int = 0  # looks in a row at which it awaited the peer's machine

    def look(self, traffic: Traffic) -> int:
        """Returns the bytes that it has delivered since the last look."""
        moved, self.delivered = traffic.delivered - self.delivered, traffic.delivered
        self.waited = self.waited + 1 if traffic.is_held_up(moved) else int(traffic.is_waiting)
        if moved or self.waited:
            self.recent.append(moved)
        return moved


def failed_cards(stripes: list[StripeHealth]) -> set[str]:
    """Those with a stripe that has waited for some time, while one on another card has done far better.

    If all are stuck, the peer itself may be cut off. That is for the link's owner to notice.
    """
    return {
        stripe.card
        for stripe, other in permutations(stripes, 2)
        if stripe.card != other.card
        and stripe.waited >= LOOKS_TO_FAIL
        and FAR_SLOWER * sum(stripe.recent) < sum(other.recent) + (not other.waited)
    }


class Striping(Receiver):
    """One end of a link on threads, and the receiver of the connections that it dials."""

    def __init__(
        self,
        context: StripingContext,
        first: TcpStripe,
        first_number: int,
        paths: list[NetworkPath],
        dial: Callable[[NetworkPath, Receiver], JoiningLink],
        place: Place,
        deliver: Callable[[Message, Bytes], None],
        ended: Callable[[Exception | None], None],
    ) -> None:
        """The end that accepted the link has no `paths`. The last three are as for `LinkThreads`."""
        self._context, self._paths, self._dial = context, paths, dial
        self._deliver, self._ended = deliver, ended
        self.threads = LinkThreads(context.loop, place, self._on_frame, ended, first_number)
        self.stripes: dict[TcpStripe, StripeHealth] = {}
        self._name = secrets.randbits(62) if paths else None
        self._joining: dict[Link, tuple[JoiningLink, str]] = {}  # with the card
        self._unreached: set[str] = set()
        self._is_agreed = self._is_looking = self._stopped = False
        self._stripes_a_path, self._looks_to_wait, self._looked_at = 1, 0, 0.0
        self._busy_s = 0.0  # of all its stripes, at the last look
        context.links += 1
        self._add(first)
        self._add_what_is_lacking()
        self._keep_looking()

    @property
    def failed_cards(self) -> set[str]:
        """Those of the peer's that this end has given up, or dialled in vain, and has no stripe to."""
        lacking = {path.card for path in self._paths} - {stripe.card for stripe in self.stripes}
        return {card for card in lacking if card in self._unreached or self._context.cards.has_rested(card)}

    def send(self, message: Message, payload: tuple[Any, ...] = ()) -> None:
        self.threads.send(message, payload)
        self._keep_looking()
        for stripe in self.stripes:
            self._context.rate_caps.watch(stripe.sock, stripe.flow)

    def admit(self, connection: JoiningLink, asked: AddStripe) -> None:
        is_full = len(self.stripes) > MOST_CARDS * MOST_STRIPES_A_PATH
        if is_full or self._context.cards.is_resting(connection.card):
            return connection.close()
        connection.send(asked)
        stripe, first = connection.become_stripe(), next(iter(self.stripes))
        if stripe.is_plain == first.is_plain:
            self._add(stripe)
        else:
            stripe.close()

    def stop(self) -> None:
        self._stopped = True
        self._context.links -= 1
        self.threads.stop()
        if self._name is not None and self._context.named.get(self._name) is self:
            del self._context.named[self._name]
        for link in self._joining:
            link.close()

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        connection, card = self._joining.pop(link)
        self._add(connection.become_stripe())
        if card in self._unreached:
            self._unreached.remove(card)
            log.info("The network card at %s answers again", card)

    def on_down(self, link: Link) -> None:
        _, card = self._joining.pop(link)
        if card not in self._unreached and self._context.cards.own:
            self._unreached.add(card)
            log.warning("The network card at %s does not answer: check it, and staging.cards", card)

    def _add(self, stripe: TcpStripe) -> None:
        self.stripes[stripe] = StripeHealth(stripe.card, stripe.traffic().delivered)
        self.threads.add(stripe)

    def _on_frame(self, message: Message, payload: Bytes) -> None:
        if not isinstance(message, WantStripes):
            self._deliver(message, payload)
        elif self._paths:
            self._is_agreed = message.link == self._name
            self._add_what_is_lacking()
        elif self._name in (None, message.link):
            self._name, self._context.named[message.link] = message.link, self
            self.threads.number_frames()
            self.send(message)

    def _add_what_is_lacking(self) -> None:
        have = Counter([*(each.card for each in self.stripes), *(card for _, card in self._joining.values())])
        usable = [path for path in self._paths if not self._context.cards.is_resting(path.card)]
        lacking = [path for path in usable for _ in range(have[path.card], self._stripes_a_path)]
        self._looks_to_wait = LOOKS_TO_RETRY
        if not lacking or self._name is None:
            return
        if not self._is_agreed:
            self.threads.number_frames()
            return self.send(WantStripes(self._name))
        for path in lacking:
            connection = self._dial(path, self)
            connection.send(AddStripe(self._name))
            self._joining[connection] = connection, path.card

    def _keep_looking(self) -> None:
        if not self._is_looking:
            self._is_looking, self._looked_at = True, time.monotonic()
            self._context.loop.after(LOOK_EVERY_S, self._look)

    def _look(self) -> None:
        if self._stopped:
            return
        healths, backlog = list(self.stripes.values()), self.threads.backlog
        traffic = [stripe.traffic() for stripe in self.stripes]
        moved = sum(map(StripeHealth.look, healths, traffic))
        if failed := failed_cards(healths):
            return self._give_up_on(failed)
        # A burst may be far shorter than a look, so its rate is taken over the time that it lasted.
        before_s, self._busy_s = self._busy_s, sum(each.busy_s for each in traffic)
        busy_s = self._busy_s - before_s or len(healths) * (time.monotonic() - self._looked_at)
        is_limited = moved > THREAD_BYTES_S * busy_s and (backlog or self.threads.has_queued)
        self.threads.has_queued, most = False, self._context.most_stripes_a_path
        if is_limited and len(healths) >= self._stripes_a_path < most:
            self._stripes_a_path, self._looks_to_wait = min(2 * self._stripes_a_path, most), 0
        self._looks_to_wait -= 1
        if self._looks_to_wait <= 0:
            self._add_what_is_lacking()
        self._is_looking = False
        if backlog or moved or any(each.undelivered for each in traffic):
            self._keep_looking()

    def _give_up_on(self, failed: set[str]) -> None:
        for card in failed:
            self._context.cards.leave_out(card)
        self._ended(TimeoutError("a stripe is stuck"))
