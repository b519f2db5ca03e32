"""Gradients from this node's trainers: summed into bundles, then told their fate.

An offer is good for one round. When the next version is decided, the order that announces it also says
which bundles are in it, so each offer's samples become seen or go back to the buffer, and never both.
"""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import chain

from headrace.core.host import new_id
from headrace.core.messages import Offer, Verdict
from headrace.core.records import Bundle, Contribution, TrainerEvent, pack_spans
from headrace.core.sums import Vector, add
from headrace.stager.buffer import ReplayBuffer
from headrace.stager.seat import MIN_SCALE, Dealt, Seat
from headrace.stager.view import View

MIN_WAIT_S = 0.005


@dataclass(slots=True)
class Pending:
    seat: Seat
    dealt: Dealt
    offer: Offer


class Offers:
    def __init__(
        self,
        view: View,
        buffer: ReplayBuffer,
        on_bundle: Callable[[int, Vector], None],
    ) -> None:
        self._view, self._buffer, self._on_bundle = view, buffer, on_bundle
        self.bundles: list[Bundle] = []
        self.loose: list[Pending] = []  # waiting for this node's other trainers
        self._bundled: dict[int, list[Pending]] = {}
        self._base = -1

    def add(self, seat: Seat, dealt: Dealt, offer: Offer, more_expected: bool) -> None:
        pending = Pending(seat, dealt, offer)
        if dealt.revoked or offer.base != self._view.version or self._view.closing:
            return self._miss(pending)
        self.loose.append(pending)
        if not more_expected:
            self._bundle()
        elif len(self.loose) == 1:
            loose = self.loose
            wait_s = max(MIN_WAIT_S, 0.1 * seat.turnaround_s)
            self._view.host.after(wait_s, lambda: self._bundle() if self.loose is loose else None)

    def involves(self, seat: Seat) -> bool:
        return any(pending.seat is seat for group in self._bundled.values() for pending in group)

    def reseat(self, seat: Seat) -> None:
        """A trainer has come back on a new link. If its offer is still here, so is the answer."""
        for pending in chain(self.loose, *self._bundled.values()):
            if (pending.seat.trainer, pending.offer.number) == (seat.trainer, seat.orphaned_offer):
                pending.seat, seat.offered_on, seat.orphaned_offer = seat, pending.offer.base, 0

    def on_order(self) -> None:
        view = self._view
        assert view.order is not None
        if view.version == self._base and not view.closing:
            return self._turn_down_strays(view.order.state)
        for bundle, group in self._bundled.items():
            for pending in group:
                (self._hit if bundle in view.order.used else self._miss)(pending)
        for pending in self.loose:
            self._miss(pending)
        self.bundles, self.loose, self._bundled, self._base = [], [], {}, view.version

    def _turn_down_strays(self, state: int) -> None:
        """A bundle from other weights than those on record never counts, so it must not wait to."""
        for bundle in [bundle for bundle in self.bundles if state and bundle.state != state]:
            self.bundles.remove(bundle)
            for pending in self._bundled.pop(bundle.id):
                self._miss(pending)

    def _bundle(self) -> None:
        """Replicas that disagree are never summed: the keeper takes only the majority's bundles."""
        view = self._view
        by_state: dict[int, list[Pending]] = {}
        for pending in self.loose:
            by_state.setdefault(pending.offer.state, []).append(pending)
        self.loose = []
        for state, group in by_state.items():
            total, *others = (pending.dealt.gradient.view(pending.seat.model.dtype) for pending in group)
            if others:
                add([total, *others], total, group[0].seat.model, 0)
            fresh = [draw for pending in group for draw in pending.dealt.draws if draw.fresh]
            bundle = Bundle(
                new_id(view.host.random),
                view.me,
                state,
                [_contribution(pending) for pending in group],
                fresh=sum(draw.hi - draw.lo for draw in fresh),
                fresh_bytes=sum(draw.nbytes for draw in fresh),
                receipt=pack_spans([draw.span for draw in fresh]),
            )
            self.bundles.append(bundle)
            self._bundled[bundle.id] = group
            self._on_bundle(bundle.id, total)

    def _hit(self, pending: Pending) -> None:
        pending.seat.link.send(Verdict(pending.offer.number, pending.offer.base + 1))
        pending.seat.note_hit()
        self._buffer.mark_used(pending.dealt.draws, pending.offer.base + 1)

    def _miss(self, pending: Pending) -> None:
        seat = pending.seat
        seat.link.send(Verdict(pending.offer.number, 0))
        scale = seat.scale
        seat.note_miss()
        if seat.scale == MIN_SCALE < scale:
            self._view.diary.write(TrainerEvent(seat.trainer, seat.name, "cannot_fit", seat.version))
        if not pending.dealt.revoked:
            self._buffer.give_back(pending.dealt.draws)


def _contribution(pending: Pending) -> Contribution:
    samples = sum(draw.hi - draw.lo for draw in pending.dealt.draws)
    seat, offer = pending.seat, pending.offer
    loads = tuple(TrainerEvent(seat.trainer, seat.name, "loaded", *load) for load in offer.loads)
    return Contribution(seat.trainer, offer.number, samples, offer.loss, loads)
