"""One stager's part in one attempt at summing a round.

    stage 0   each partial sum's slices go to their owners in the row (see allreduce.py)
    stage 1   an owner sends its row's sum of a slice to the slice's root
    stage 2   the root sends the mean down its column, and each owner along its row

Each slice moves on as soon as its inputs are there. The plan names the inputs, so every slice has the same
contributors, and nothing made in one attempt is used in another (I8). A result's digest is the exclusive or
of a mark for each slice, so the leader can work it out from the owners' shares before anybody has it all.
"""

import struct
from collections.abc import Iterable
from dataclasses import dataclass
from functools import reduce
from operator import xor
from typing import NamedTuple

from headrace.core.columns import checksum
from headrace.core.layout import Routes
from headrace.core.messages import Plan, Slice
from headrace.protocol.effects import AllReduceEffect, Buffer, MeanStored, Send, Store, Sum

PARTIAL, ROW_SUM, MEAN = range(3)  # the stages
AWAITS_PARTIALS, AWAITS_ROW_SUMS, AWAITS_ROOT, AWAITS_OWNER = range(4)

_MARK = struct.Struct("<QQ")


class HeldSlice(NamedTuple):
    """A slice, with the message that carries it."""

    header: Slice
    buffer: Buffer


Inputs = dict[tuple[int, int, int], HeldSlice]  # by partial sum and bounds
Effects = list[AllReduceEffect]


@dataclass
class _Duty:
    """What the plan asks of this stager."""

    plan: Plan
    routes: Routes
    group: int
    inputs: Inputs
    owned: dict[int, int]  # the number of each slice that it owns, by first element
    unsummed: set[int]
    unspread: int


class Attempt:
    """Slices may arrive before the plan does; they are kept until `follow` says what to do with them."""

    def __init__(self, number: int, base: int, me: int, elements: int, now: float) -> None:
        self.number, self.base, self._me = number, base, me
        self.digest = 0  # set once the result is whole
        self.share = 0  # set once it has all the slices that this stager owns: their part of the digest
        self.progress_at = now
        self.means: dict[int, HeldSlice] = {}  # by first element
        self.sent: list[Send] = []  # in case a link breaks
        self._duty: _Duty | None = None
        self._row_sums: dict[tuple[int, int], HeldSlice] = {}  # by first element and group
        self._claimed: set[int] = set()  # slices of the mean that are stored, or on their way there
        self._missing = elements
        self._returning: list[int] = []  # row-mates that have no part in it, but are sent the mean

    def follow(self, plan: Plan, routes: Routes, group: int, inputs: Inputs, effects: Effects) -> None:
        owned = {routes.bounds(piece)[0]: piece for piece in routes.owned_by(group, self._me)}
        self._duty = _Duty(plan, routes, group, inputs, owned, set(owned), len(owned))
        for lo in self.means:
            self._spread(lo, effects)
        for lo in reversed(owned):
            self.advance(lo, effects)

    def spread_to(self, returning: Iterable[int], effects: Effects) -> None:
        """Send these row-mates our slices of the mean too, those that are finished and those to come."""
        for peer in returning if self._duty else ():
            if peer not in self._returning:
                self._returning.append(peer)
                for lo in self.means:
                    if self._duty and lo in self._duty.owned:
                        self._send(Send(peer, *self.means[lo], after_others=True), effects)

    def retire(self) -> None:
        """It is decided, so every root has finished, and only the mean is of any more use."""
        self._row_sums, self.sent = {}, [send for send in self.sent if _stage_of(send) == MEAN]
        if self._duty:
            self._duty.inputs = {}

    def receive(self, header: Slice, buffer: Buffer, in_place: bool, effects: Effects) -> bool:
        """False for a slice that was sent again after a link broke, which is no progress."""
        lo = header.lo
        if lo in self._claimed or (header.stage == ROW_SUM and (lo, header.source) in self._row_sums):
            return False
        if header.stage == ROW_SUM:
            self._row_sums[lo, header.source] = HeldSlice(header, buffer)
            self.advance(lo, effects)
        elif in_place:
            self._claimed.add(lo)
            self._finish(HeldSlice(header, buffer), effects)
        else:
            self._claimed.add(lo)
            effects.append(Store(Sum(MEAN, self.number, lo, header.hi, header.samples, [buffer])))
        return True

    def advance(self, lo: int, effects: Effects) -> None:
        """Start the sum of a slice that this stager owns, if every input that the plan names is here."""
        duty = self._duty
        if duty is None or lo not in duty.unsummed:
            return
        piece = duty.owned[lo]
        hi, is_root = duty.routes.bounds(piece)[1], duty.routes.root(piece) == self._me
        others = [group for group in duty.plan.groups if group != duty.group] if is_root else []
        if any((partial, lo, hi) not in duty.inputs for _, partial in duty.plan.partials):
            return
        if any((lo, group) not in self._row_sums for group in others):
            return
        duty.unsummed.remove(lo)
        terms = [duty.inputs[partial, lo, hi] for _, partial in duty.plan.partials]
        terms += [self._row_sums.pop((lo, group)) for group in others]
        samples, buffers = sum(term.header.samples for term in terms), [term.buffer for term in terms]
        if is_root and lo not in self._claimed and all(term.header.hi == hi for term in terms):
            self._claimed.add(lo)
            effects.append(Sum(MEAN, self.number, lo, hi, samples, buffers, divisor=samples))
        elif terms and not is_root:
            effects.append(Sum(ROW_SUM, self.number, lo, hi, samples, buffers))

    def on_summed(self, job: Sum, buffer: Buffer, check: int, effects: Effects) -> None:
        source = self._duty.group if self._duty and job.stage == ROW_SUM else 0
        header = Slice(check, job.stage, self.base, self.number, source, job.lo, job.hi, job.samples)
        if job.stage == MEAN:
            self._finish(HeldSlice(header, buffer), effects)
        elif self._duty:
            self._send(Send(self._duty.routes.root(self._duty.owned[job.lo]), header, buffer), effects)

    def waiting(self) -> tuple[int, list[int]]:
        """The earliest stage at which an input is missing, and the stagers that owe one."""
        duty = self._duty
        if duty is None:
            return 0, []
        if self._me not in duty.routes.present[duty.group]:  # I18: a suspected stager is owed no slices
            return 0, []
        routes, plan = duty.routes, duty.plan
        owed: list[list[int]] = [[], [], [], []]
        for piece in range(routes.slices):
            lo, hi = routes.bounds(piece)
            if lo in self._claimed:
                continue
            if lo not in duty.owned:
                owed[AWAITS_OWNER].append(routes.owner(duty.group, piece))
            elif lo not in duty.unsummed:
                owed[AWAITS_ROOT].append(routes.root(piece))
            elif peers := [peer for peer, partial in plan.partials if (partial, lo, hi) not in duty.inputs]:
                owed[AWAITS_PARTIALS] += peers
            else:
                lacking = [g for g in plan.groups if g != duty.group and (lo, g) not in self._row_sums]
                owed[AWAITS_ROW_SUMS] += [routes.owner(group, piece) for group in lacking]
        return next(((stage, sorted(set(peers))) for stage, peers in enumerate(owed) if peers), (0, []))

    def has_lost_an_owner(self, present: list[int]) -> bool:
        """Whether a slice of the mean is still owed by a row-mate that is no longer among these."""
        stage, debtors = self.waiting()
        return stage == AWAITS_OWNER and not set(debtors).issubset(present)

    def _finish(self, mean: HeldSlice, effects: Effects) -> None:
        lo, hi = mean.header.lo, mean.header.hi
        self.means[lo] = mean
        self._missing -= hi - lo
        self._spread(lo, effects)
        effects.append(MeanStored(self.number, lo, hi))
        if not self._missing:
            self.digest = self._digest_of(self.means)

    def _spread(self, lo: int, effects: Effects) -> None:
        duty = self._duty
        if duty is None or lo not in duty.owned:
            return
        routes, piece, (header, buffer) = duty.routes, duty.owned[lo], self.means[lo]
        for group in routes.groups if routes.root(piece) == self._me else ():
            if group != duty.group:
                self._send(Send(routes.owner(group, piece), header, buffer), effects)
        for peer in (*routes.present[duty.group], *self._returning):
            if peer != self._me:
                self._send(Send(peer, header, buffer, after_others=True), effects)
        duty.unspread -= 1
        if not duty.unspread:
            self.share = self._digest_of(duty.owned)

    def _send(self, send: Send, effects: Effects) -> None:
        self.sent.append(send)
        effects.append(send)

    def _digest_of(self, slices: Iterable[int]) -> int:
        return digest_of_slices((lo, self.means[lo].header.check) for lo in slices)


def digest_of_slices(checks: Iterable[tuple[int, int]]) -> int:
    """From each one's first element and checksum."""
    return reduce(xor, (checksum(_MARK.pack(*each)) for each in checks), 0) or 1


def _stage_of(send: Send) -> int:
    assert isinstance(send.message, Slice)
    return send.message.stage
