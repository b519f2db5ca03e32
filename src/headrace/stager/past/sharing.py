"""Gives a stager that has restarted or joined its share of the past, as copies from a few others.

It asks one at a time, in random order, and each sends at a pace that leaves room for rounds. Nothing waits
for it, and no fate depends on it: these samples have been used or held out already.

A stager that is about to end sends all that it has, unasked, as a *bequest*. Each piece goes to one heir,
whose block is then no copy unless the giver's was, so a retrain still finds it. What a retrain has undone
goes too, and its heir serves it again.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from heapq import nlargest
from math import inf

from headrace.core.columns import Bytes, Columns, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import Bequest, Message, PastBlock, PastSent, WantPast, demand_weight
from headrace.core.settings.config import MB
from headrace.core.stored.eras import Use
from headrace.core.transfer.files import SILENCE_S, Standstill
from headrace.stager.past.choices import Excerpt, FairDraw, Reservoirs
from headrace.stager.past.files import bytes_in, one_turn
from headrace.stager.past.heir import NEGLIGIBLE, Heir, is_in_need
from headrace.stager.past.outdated import OutdatedSamples
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.view import View

GIVERS = 4  # each fills this part of the asker's room
MOST_BYTES, MOST_BLOCKS = 256 * MB, 16384  # from one giver, for each use
MOST_ASKERS = 2  # that one stager serves at a time
PAUSES_S = (1.0, 2.0, 4.0, 8.0, 16.0, 32.0, 600.0)  # after each time that all have been asked in vain


def _restore(view: View) -> tuple[int, int]:
    return view.assignment.recovery.restore if view.assignment else (0, 0)


def _is_stale(view: View, restore: tuple[int, int]) -> bool:
    """After a restore, what is on its way may have been rolled back."""
    return restore != _restore(view) or view.closing


def _take(heir: Heir, message: Message, payload: Bytes) -> bool:
    """False if it is not a sound block."""
    if not isinstance(message, PastBlock):
        return False
    try:
        columns = Columns(message.schema, len(message.label.span), payload)
    except ValueError:
        return False
    heir.take(message.label, columns, message.is_original, message.is_carried)
    return True


def _most_bytes(reservoir: Reservoir) -> float:
    return min(MOST_BYTES, MOST_BLOCKS * reservoir.nbytes / max(1, reservoir.nblocks))


class Asker(Receiver):
    def __init__(self, view: View, reservoirs: Reservoirs, outdated: OutdatedSamples) -> None:
        self._view, self._reservoirs, self._outdated = view, reservoirs, outdated
        self._heir: Heir | None = None  # while it goes round the others
        self._unasked: list[int] = []
        self._givers = 0  # that are still to be heard in this round
        self._link: tuple[Link, Standstill] | None = None
        self._restore = (0, 0)  # as it asked
        self._rounds, self._ask_at = 0, 0.0

    def tick(self, has_trainers: bool) -> None:
        view = self._view
        if self._link and (view.closing or self._link[1].too_long()):
            self.on_down(self._link[0])
        if self._link or view.closing:
            return
        if self._heir is None and has_trainers and view.clock() >= self._ask_at:
            least = NEGLIGIBLE if self._rounds > 1 else 0.0  # what was used as it joined may be one version's
            if not is_in_need(view, self._reservoirs, of_forgotten=False, least=least):
                return
            self._heir = Heir(view, self._reservoirs, self._outdated)
            self._unasked, self._givers = sorted(view.members.keys() - {view.me}), GIVERS
            view.host.random.shuffle(self._unasked)
        if self._heir:
            self._ask_next(self._heir)

    def start_afresh(self) -> None:
        """Call it when stagers or trainers have come or gone."""
        self._rounds, self._ask_at = 0, min(self._ask_at, self._view.clock() + PAUSES_S[0])

    def _ask_next(self, heir: Heir) -> None:
        view = self._view
        self._unasked = [peer for peer in self._unasked if peer in view.members]
        if not self._unasked or (self._givers <= 0 and not is_in_need(view, self._reservoirs, False)):
            self._heir, self._ask_at = None, view.clock() + PAUSES_S[min(self._rounds, len(PAUSES_S) - 1)]
            self._rounds += 1
            return
        link, self._restore = view.dial(self._unasked.pop(), "past", self), _restore(view)
        used, held_out = (each.capacity / min(GIVERS, len(view.members) - 1) for each in self._reservoirs)
        link.send(WantPast(heir.eras, (used, held_out), self._restore))
        self._link = link, Standstill(link, view.clock, SILENCE_S)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if self._heir is None or _is_stale(self._view, self._restore):
            return self.on_down(link)
        if _take(self._heir, message, payload):
            return
        if isinstance(message, PastSent):
            self._heir.credit(message.stands_for)
            self._givers -= any(any(each.values()) for each in message.stands_for)
        self.on_down(link)

    def on_down(self, link: Link) -> None:
        link.close()
        self._link = None


@dataclass(slots=True)
class Gift:
    draw: FairDraw
    excerpts: Iterator[Excerpt]
    restore: tuple[int, int]
    standstill: Standstill
    is_bequest: bool = False


class Legatee(Receiver):
    """Takes a bequest, and hangs up at its end."""

    def __init__(self, view: View, heir: Heir, restore: tuple[int, int]) -> None:
        self._view, self._heir, self._restore = view, heir, restore

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        if _is_stale(self._view, self._restore) or not _take(self._heir, message, payload):
            link.close()


class Giver(Receiver):
    """It has the links that other stagers open about the past."""

    def __init__(
        self, view: View, reservoirs: Reservoirs, undone: UndoneSamples, outdated: OutdatedSamples
    ) -> None:
        self._view, self._reservoirs, self._undone, self._outdated = view, reservoirs, undone, outdated
        self._gifts: dict[Link, Gift] = {}
        self._heirs: set[Link] = set()  # that have yet to hang up

    @property
    def has_heirs(self) -> bool:
        return bool(self._heirs)

    def bequeath(self, takers: list[int]) -> None:
        """To those of these that use most samples. Each takes the next pieces when its link is free."""
        view = self._view
        assert view.assignment is not None
        weights = view.assignment.samples.demand_weights
        if self._undone.samples:  # an heir with no trainer would never serve them
            takers = [each for each in takers if weights.get(each, 0.0) > demand_weight(0, 1)] or takers
        heirs = nlargest(GIVERS, takers, lambda taker: weights.get(taker, 0.0))
        eras = [era.number for era in self._reservoirs[0].eras]
        draw = FairDraw(self._reservoirs, (eras, eras), (inf, inf), view.host.random, self._undone)
        excerpts = draw.excerpts()
        for heir in heirs:
            self._heirs.add(link := view.dial(heir, "past", self))
            link.send(Bequest(_restore(view)))
            self._gifts[link] = Gift(
                draw, excerpts, _restore(view), Standstill(link, view.clock, SILENCE_S), True
            )

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        view = self._view
        if isinstance(message, Bequest):
            heir = Heir(view, self._reservoirs, self._outdated, self._undone, is_bequest=True)
            link.receiver = Legatee(view, heir, message.restore)
            return
        if not isinstance(message, WantPast) or len(self._gifts) >= MOST_ASKERS:
            return self.on_down(link)
        if message.restore != _restore(view):  # one of the two still has samples that were rolled back
            return self.on_down(link)
        if any(each.is_refilling or each.sweeps for each in self._reservoirs):  # its draw would be small
            return self.on_down(link)
        nbytes = [
            min(asked, _most_bytes(each))
            for asked, each in zip(message.nbytes, self._reservoirs, strict=True)
        ]
        draw = FairDraw(self._reservoirs, message.eras, nbytes, view.host.random)
        self._gifts[link] = Gift(
            draw, draw.excerpts(), message.restore, Standstill(link, view.clock, SILENCE_S)
        )
        self._send(link, self._gifts[link])

    def on_down(self, link: Link) -> None:
        link.close()
        self._gifts.pop(link, None)
        self._heirs.discard(link)

    def tick(self) -> None:
        for link, gift in list(self._gifts.items()):
            if gift.restore != _restore(self._view) or (gift.standstill.too_long() and link.backlog):
                self.on_down(link)
            elif not link.backlog:
                self._send(link, gift)

    def _send(self, link: Link, gift: Gift) -> None:
        cuts = ((each, gift.draw.cut(each)) for each in gift.excerpts)
        turn = one_turn(cuts, lambda cut: bytes_in(cut[1]))
        for (block, use, *_), pieces in turn:
            is_own = gift.is_bequest and use is Use.REPLAY and not block.is_copy
            flags = is_own and not block.is_carried, is_own and block.is_carried
            for label, schema, parts in pieces:
                link.send(PastBlock(checksum(*parts), label, schema, *flags), *parts)
        if not turn:
            link.send(PastSent(gift.draw.stands_for))  # the asker hangs up
            del self._gifts[link]
