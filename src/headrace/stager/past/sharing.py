"""Gives a stager that has restarted or joined its share of the past, as copies from a few others.

It asks one at a time, in random order, and each sends at a pace that leaves room for rounds. Nothing waits
for it, and no fate depends on it: these samples have been used or held out already.

The same links bring the bequest of a stager that is about to end: see bequest.py.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Link, Receiver
from headrace.core.messages import Bequest, Message, PastBlock, PastSent, WantPast
from headrace.core.messages.past import StandsFor
from headrace.core.settings.config import MB
from headrace.core.transfer.files import SILENCE_S, Standstill
from headrace.stager.past.bequest import Legatee
from headrace.stager.past.choices import FairDraw, Reservoirs
from headrace.stager.past.files import TURN_BLOCKS, TURN_BYTES, bytes_in, one_turn
from headrace.stager.past.heir import NEGLIGIBLE, Heir, is_in_need
from headrace.stager.past.outdated import OutdatedSamples
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.view import View
from headrace.storage.sample_files import Piece

GIVERS = 4  # each fills this part of the asker's room
MOST_BYTES, MOST_BLOCKS = 256 * MB, 16384  # from one giver, for each use
MOST_ASKERS = 2  # that one stager serves at a time
PAUSES_S = (1.0, 2.0, 4.0, 8.0, 16.0, 32.0, 600.0)  # after each time that all have been asked in vain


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
        link, self._restore = view.dial(self._unasked.pop(), "past", self), view.restore
        used, held_out = (each.capacity / min(GIVERS, len(view.members) - 1) for each in self._reservoirs)
        link.send(WantPast(heir.eras, (used, held_out), self._restore))
        self._link = link, Standstill(link, view.clock, SILENCE_S)

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        # After a restore, what is on its way may have been rolled back.
        if self._heir is None or self._restore != self._view.restore or self._view.closing:
            return self.on_down(link)
        if self._heir.take_message(message, payload):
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
    pieces: Iterator[list[Piece]]  # by block
    stands_for: StandsFor
    restore: tuple[int, int]
    standstill: Standstill


class Giver(Receiver):
    """It has the links that other stagers open about the past."""

    def __init__(
        self, view: View, reservoirs: Reservoirs, undone: UndoneSamples, outdated: OutdatedSamples
    ) -> None:
        self._view, self._reservoirs, self._undone, self._outdated = view, reservoirs, undone, outdated
        self._gifts: dict[Link, Gift] = {}
        self._legatees: list[Legatee] = []
        self._has_trainers = False

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        view = self._view
        if isinstance(message, Bequest):
            heir = Heir(view, self._reservoirs, self._outdated, self._undone, is_bequest=True)
            return self._legatees.append(Legatee(view, link, heir, partial(self._may_inherit, message)))
        if not isinstance(message, WantPast) or len(self._gifts) >= MOST_ASKERS:
            return self.on_down(link)
        # One of the two may still have samples that were rolled back.
        if view.assignment is None or message.restore != view.restore:
            return self.on_down(link)
        if any(each.is_refilling or each.sweeps for each in self._reservoirs):  # its draw would be small
            return self.on_down(link)
        nbytes = [
            min(asked, _most_bytes(each))
            for asked, each in zip(message.nbytes, self._reservoirs, strict=True)
        ]
        draw = FairDraw(self._reservoirs, message.eras, nbytes, view.host.random)
        standstill = Standstill(link, view.clock, SILENCE_S)
        self._gifts[link] = Gift(draw.pieces(), draw.stands_for, message.restore, standstill)
        self._send(link, self._gifts[link])

    def _may_inherit(self, bequest: Bequest) -> bool:
        """A giver that has yet to hear of a restore still has samples that were rolled back."""
        view = self._view
        if view.assignment is None or view.is_leaving or view.closing:
            return False
        is_in_step = bequest.restore == view.restore or bequest.restore[0] > view.restore[0]
        return is_in_step and (self._has_trainers or not bequest.needs_trainer)

    def on_down(self, link: Link) -> None:
        link.close()
        self._gifts.pop(link, None)

    def tick(self, has_trainers: bool) -> None:
        self._has_trainers = has_trainers
        self._legatees = [each for each in self._legatees if not each.is_over]
        for legatee in self._legatees:
            legatee.answer()
        for link, gift in list(self._gifts.items()):
            if gift.restore != self._view.restore or (gift.standstill.too_long() and link.backlog):
                self.on_down(link)
            elif not link.backlog:
                self._send(link, gift)

    def _send(self, link: Link, gift: Gift) -> None:
        turn = one_turn(gift.pieces, bytes_in)
        for label, schema, parts in chain.from_iterable(turn):
            link.send(PastBlock(checksum(*parts), label, schema), *parts)
        if len(turn) < TURN_BLOCKS and sum(map(bytes_in, turn)) < TURN_BYTES:
            link.send(PastSent(gift.stands_for))  # the asker hangs up
            del self._gifts[link]
