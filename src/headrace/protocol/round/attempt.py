"""One stager's part in one attempt at summing a round.

    stage 0   each partial sum's slices go to their owners in the row (see allreduce.py)
    stage 1   an owner sends its row's sum of a slice to the slice's root
    stage 2   the root sends the mean down its column, and each owner along its row
    stage 3   takes the place of stage 2 in the column, for a slice that has several parts

Each part has its own root and goes there by itself. An owner joins their means, and sends that along its row.

Each slice moves on as soon as its inputs are there. The plan names the inputs, so every slice has the same
contributors, and nothing made in one attempt is used in another (I8). A result's digest is the exclusive or
of a mark for each slice, so the leader can work it out from the owners' shares before anybody has it all.
"""

import struct
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import reduce
from operator import xor
from typing import TypeVar

from msgspec import Struct

from headrace.core.columns import checksum
from headrace.core.layout import Routes, SlicePart
from headrace.core.messages import Message, Plan, Slice
from headrace.protocol.effects import AllReduceEffect, Buffer, MeanStored, Send, Store, Sum

PARTIAL, ROW_SUM, MEAN, PART_OF_MEAN = range(4)  # the stages
AWAITS_PARTIALS, AWAITS_ROW_SUMS, AWAITS_ROOT, AWAITS_OWNER = range(4)

Key = TypeVar("Key")
_MARK = struct.Struct("<QQ")


class HeldSlice(Struct):
    """A slice, with the message that carries it."""

    header: Slice
    buffer: Buffer

    def to(self, peer: int, after_others: bool = False) -> Send:
        return Send(peer, self.header, self.buffer, after_others)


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
    parts: dict[int, list[SlicePart]]  # of each of those
    homes: dict[int, tuple[int, SlicePart]]  # by each part's first element: its slice's, and the part
    other_groups: list[int]  # whose sums a root needs
    unspread: int
    # The keys of what a sum may still lack: of the row's inputs to each slice, and then of the other rows'
    # sums of each part that has its root here. Both go by first element, until that sum is begun.
    unsummed: dict[int, list[tuple[int, int, int]]]
    rooted: dict[int, list[tuple[int, int]]] = field(default_factory=dict)

    def inputs_to(self, lo: int) -> list[HeldSlice] | None:
        """All that the plan names in this row for that slice, or None if any is missing or was withdrawn."""
        hi, inputs = self.parts[lo][-1].hi, self.inputs
        try:
            return [inputs[partial, lo, hi] for _, partial in self.plan.partials]
        except KeyError:
            return None

    def has_yet_to_sum(self, lo: int) -> bool:
        return lo in self.unsummed or any(part.lo in self.rooted for part in self.parts[lo])

    def owing(self, lo: int) -> list[int]:
        """The row-mates whose inputs to that slice are missing."""
        hi = self.parts[lo][-1].hi
        return [peer for peer, partial in self.plan.partials if (partial, lo, hi) not in self.inputs]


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
        self._parts: dict[int, HeldSlice | None] = {}  # of the mean, likewise; None while it is being summed
        self._missing = elements
        self._returning: list[int] = []  # row-mates that have no part in it, but are sent the mean

    def follow(self, plan: Plan, routes: Routes, group: int, inputs: Inputs, effects: Effects) -> None:
        owned = {routes.bounds(piece)[0]: piece for piece in routes.owned_by(group, self._me)}
        parts = {lo: routes.parts(piece) for lo, piece in owned.items()}
        homes = {part.lo: (lo, part) for lo in owned for part in parts[lo]}
        others = [other for other in plan.groups if other != group]
        unsummed = {lo: [(partial, lo, parts[lo][-1].hi) for _, partial in plan.partials] for lo in owned}
        self._duty = _Duty(plan, routes, group, inputs, owned, parts, homes, others, len(owned), unsummed)
        for lo in self.means:
            self._spread(lo, effects)
        for lo in reversed(owned):
            self.advance(lo, effects)
            self._join(self._duty, lo, effects)

    def spread_to(self, returning: Iterable[int], effects: Effects) -> None:
        """Send these row-mates our slices of the mean too, those that are finished and those to come."""
        for peer in returning if self._duty else ():
            if peer not in self._returning:
                self._returning.append(peer)
                for lo in self.means:
                    if self._duty and lo in self._duty.owned:
                        self._send(self.means[lo].to(peer, after_others=True), effects)

    def retire(self) -> None:
        """It is decided, so every root has finished, and only the mean is of any more use."""
        self._row_sums, self.sent = {}, [send for send in self.sent if is_of_the_mean(send.message)]
        if self._duty:
            self._duty.inputs, self._duty.rooted = {}, {}

    def receive(self, header: Slice, buffer: Buffer, in_place: bool, effects: Effects) -> bool:
        """False for a slice that was sent again after a link broke, which is no progress."""
        lo = header.lo
        if lo in self._claimed or (header.stage != MEAN and lo in self._parts):
            return False
        if header.stage == ROW_SUM:
            if (lo, header.source) in self._row_sums:
                return False
            self._row_sums[lo, header.source] = HeldSlice(header, buffer)
            self._sum_for_all(lo, effects)
        elif header.stage == PART_OF_MEAN:
            self._take_part(HeldSlice(header, buffer), effects)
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
        if duty is None or lo not in duty.unsummed or _lacks_any(duty.unsummed[lo], duty.inputs):
            return
        if (terms := duty.inputs_to(lo)) is None:
            return
        del duty.unsummed[lo]
        for part in duty.parts[lo]:
            if part.root == self._me:
                duty.rooted[part.lo] = [(part.lo, group) for group in duty.other_groups]
                self._sum_for_all(part.lo, effects)
            elif terms:
                effects.append(self._sum_of(ROW_SUM, part, terms))

    def _sum_for_all(self, start: int, effects: Effects) -> None:
        """Start a root's sum of a part, if its own row's inputs and every other row's sum are here."""
        duty = self._duty
        if duty is None or start not in duty.rooted or _lacks_any(duty.rooted[start], self._row_sums):
            return
        lo, part = duty.homes[start]
        if (terms := duty.inputs_to(lo)) is None:
            return
        del duty.rooted[start]
        row_sums = [self._row_sums.pop((start, group)) for group in duty.other_groups]
        if lo in self._claimed or any(row_sum.header.hi != part.hi for row_sum in row_sums):
            return
        if len(duty.parts[lo]) == 1:
            self._claimed.add(lo)
            effects.append(self._sum_of(MEAN, part, terms + row_sums))
        else:
            self._parts[start] = None
            effects.append(self._sum_of(PART_OF_MEAN, part, terms + row_sums))

    def _sum_of(self, stage: int, part: SlicePart, terms: list[HeldSlice]) -> Sum:
        samples = sum([term.header.samples for term in terms])
        buffers = [term.buffer[part.lo - term.header.lo : part.hi - term.header.lo] for term in terms]
        divisor = 1 if stage == ROW_SUM else samples
        return Sum(stage, self.number, part.lo, part.hi, samples, buffers, divisor)

    def on_summed(self, job: Sum, buffer: Buffer, check: int, effects: Effects) -> None:
        duty = self._duty
        source = duty.group if duty and job.stage == ROW_SUM else 0
        header = Slice(check, job.stage, self.base, self.number, source, job.lo, job.hi, job.samples)
        if job.stage == MEAN:
            self._finish(HeldSlice(header, buffer), effects)
        elif duty and job.stage == ROW_SUM:
            self._send(Send(duty.homes[job.lo][1].root, header, buffer), effects)
        elif duty:
            self._send_down(duty, duty.homes[job.lo][0], mean := HeldSlice(header, buffer), effects)
            self._take_part(mean, effects)

    def _take_part(self, mean: HeldSlice, effects: Effects) -> None:
        self._parts[mean.header.lo] = mean
        if self._duty and (home := self._duty.homes.get(mean.header.lo)):
            self._join(self._duty, home[0], effects)

    def _join(self, duty: _Duty, lo: int, effects: Effects) -> None:
        """Store a slice of the mean that this stager owns, if all its parts are here."""
        parts = duty.parts[lo]
        means = [mean for part in parts if (mean := self._parts.get(part.lo)) and mean.header.hi == part.hi]
        if len(means) == len(parts) and lo not in self._claimed:
            self._claimed.add(lo)
            samples, buffers = means[0].header.samples, [mean.buffer for mean in means]
            effects.append(Store(Sum(MEAN, self.number, lo, parts[-1].hi, samples, buffers)))

    def waiting(self) -> tuple[int, list[int]]:
        """The earliest stage at which an input is missing, and the stagers that owe one."""
        duty = self._duty
        if duty is None:
            return 0, []
        if self._me not in duty.routes.present[duty.group]:  # I18: a suspected stager is owed no slices
            return 0, []
        routes = duty.routes
        owed: list[list[int]] = [[], [], [], []]
        for piece in range(routes.slices):
            lo, _ = routes.bounds(piece)
            if lo in self._claimed:
                continue
            if lo not in duty.owned:
                owed[AWAITS_OWNER].append(routes.owner(duty.group, piece))
            elif duty.has_yet_to_sum(lo) and (peers := duty.owing(lo)):
                owed[AWAITS_PARTIALS] += peers
            else:
                for part in duty.parts[lo]:
                    if part.lo in duty.rooted:
                        lacking = [g for g in duty.other_groups if (part.lo, g) not in self._row_sums]
                        owed[AWAITS_ROW_SUMS] += [routes.owner(group, piece) for group in lacking]
                    elif part.lo not in self._parts:
                        owed[AWAITS_ROOT].append(part.root)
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
        mean = self.means[lo]
        if [part.root for part in duty.parts[lo]] == [self._me]:
            self._send_down(duty, lo, mean, effects)
        for peer in (*duty.routes.present[duty.group], *self._returning):
            if peer != self._me:
                self._send(mean.to(peer, after_others=True), effects)
        duty.unspread -= 1
        if not duty.unspread:
            self.share = self._digest_of(duty.owned)

    def _send_down(self, duty: _Duty, lo: int, mean: HeldSlice, effects: Effects) -> None:
        """To the other owners of the slice that begins at `lo`."""
        for group in duty.routes.groups:
            if group != duty.group:
                self._send(mean.to(duty.routes.owner(group, duty.owned[lo])), effects)

    def _send(self, send: Send, effects: Effects) -> None:
        self.sent.append(send)
        effects.append(send)

    def _digest_of(self, slices: Iterable[int]) -> int:
        return digest_of_slices((lo, self.means[lo].header.check) for lo in slices)


def _lacks_any(awaited: list[Key], held: dict[Key, HeldSlice]) -> bool:
    """Strikes off what has come, so that each arrival costs about one look, and not one for every input."""
    while awaited and awaited[-1] in held:
        awaited.pop()
    return bool(awaited)


def digest_of_slices(checks: Iterable[tuple[int, int]]) -> int:
    """From each one's first element and checksum."""
    return reduce(xor, (checksum(_MARK.pack(*each)) for each in checks), 0) or 1


def is_of_the_mean(message: Message) -> bool:
    """Whether it carries a slice of the mean, or a part of one."""
    return isinstance(message, Slice) and message.stage in (MEAN, PART_OF_MEAN)
