"""One stager's part in one attempt at summing a round.

    stage 0   each bundle's slices go to their owners in the group
    stage 1   an owner sends the group's sum of a slice to the slice's root
    stage 2   the root sends the mean to the other owners, and each owner to its group

Each slice moves on as soon as its inputs are there. The plan names the inputs, so every slice has the
same contributors, and nothing made in one attempt is used in another. A result's digest is the exclusive
or of a mark for each slice, so the keeper can work it out from the owners' shares before anyone has it all.
"""

import struct
from collections.abc import Callable, Iterable
from functools import reduce
from operator import xor

import numpy as np

from headrace.core.columns import Bytes, checksum
from headrace.core.host import Memory
from headrace.core.layout import ModelSpec, Routes
from headrace.core.messages import Plan, Slice
from headrace.core.sums import Vector, add

Inputs = dict[tuple[int, int, int], Vector]  # by bundle and bounds
Send = Callable[[int, Slice, Vector], None]

_MARK = struct.Struct("<QQ")

BUNDLES, GROUPS_SUMS, ROOTS_MEAN, OWNERS_MEAN = range(4)  # what a stager may wait for, stage by stage


class Attempt:
    """Slices may arrive before the plan does; they are kept until `follow` says what to do with them."""

    def __init__(self, number: int, base: int, model: ModelSpec, memory: Memory) -> None:
        self.number, self.base, self._model, self._memory = number, base, model, memory
        self.result: Vector = memory.take(model.nbytes).view(model.dtype)
        self.digest = 0  # set once the result is whole
        self.share = 0  # set once it has all the slices that this stager owns: their part of the digest
        self.part: _Part | None = None
        self.sums: dict[tuple[int, int], Vector] = {}  # by first element and group
        self.checks: dict[int, int] = {}  # of the result's slices, by first element
        self._placed: dict[int, Bytes] = {}
        self._missing = model.elements

    def follow(
        self, plan: Plan, routes: Routes, me: int, group: int, inputs: Inputs,
        send: Send, send_soon: Send,
    ) -> None:  # fmt: skip
        self.part = _Part(self, plan, routes, me, group, inputs, send, send_soon, self._memory)
        self.part.start()

    def place(self, message: Slice) -> Bytes | None:
        """A slice of the mean goes straight into the result, unless another copy may be doing so."""
        if message.lo in self._placed or message.lo in self.checks:
            return None
        self._placed[message.lo] = self.result[message.lo : message.hi].view(np.uint8)
        return self._placed[message.lo]

    def has(self, message: Slice) -> bool:
        return message.lo in self.checks or (message.stage == 1 and (message.lo, message.source) in self.sums)

    def receive(self, message: Slice, payload: Bytes) -> None:
        if message.stage == 1:
            self.sums[message.lo, message.source] = payload.view(self._model.dtype)
            if self.part:
                self.part.sum_groups(message.lo)
        else:
            if payload is not self._placed.get(message.lo):
                self.result[message.lo : message.hi] = payload.view(self._model.dtype)
            self.finish_slice(message.lo, message.hi, message.check)

    def finish_slice(self, lo: int, hi: int, check: int) -> None:
        self.checks[lo] = check
        self._missing -= hi - lo
        if self.part:
            self.part.spread(lo)
        if not self._missing:
            self.digest = self.digest_of(self.checks)

    def digest_of(self, slices: Iterable[int]) -> int:
        return reduce(xor, (checksum(_MARK.pack(lo, self.checks[lo])) for lo in slices)) or 1

    def release(self) -> None:
        """Shared memory is freed by reference count, so the cycle with the part must be broken."""
        self.part = None


class _Part:
    """The slices that this stager owns under the plan, and what it has done about each."""

    def __init__(
        self, attempt: Attempt, plan: Plan, routes: Routes, me: int, group: int, inputs: Inputs,
        send: Send, send_soon: Send, memory: Memory,
    ) -> None:  # fmt: skip
        self._attempt, self._plan, self._routes, self._me, self._group = attempt, plan, routes, me, group
        self._inputs, self._send, self._send_soon, self._memory = inputs, send, send_soon, memory
        self._owned = {routes.bounds(piece)[0]: piece for piece in routes.owned_by(group, me)}
        self._unsummed = set(self._owned) if plan.bundles else set()
        self._unspread = len(self._owned)

    def start(self) -> None:
        for lo in list(self._attempt.checks):
            self.spread(lo)
        for lo in self._owned:
            self.sum_bundles(lo)
            self.sum_groups(lo)

    def sum_bundles(self, lo: int) -> None:
        if lo not in self._unsummed:
            return
        piece, attempt = self._owned[lo], self._attempt
        hi = self._routes.bounds(piece)[1]
        if any((bundle, lo, hi) not in self._inputs for _, bundle in self._plan.bundles):
            return
        self._unsummed.remove(lo)
        terms = [self._inputs[bundle, lo, hi] for _, bundle in self._plan.bundles]
        total = terms[0]
        if len(terms) > 1:
            total = add(terms, self._memory.take(total.nbytes).view(total.dtype), self._routes.model, lo)
        if (root := self._routes.root(piece)) == self._me:
            attempt.sums[lo, self._group] = total
            self.sum_groups(lo)
        else:
            self._send(
                root, Slice(checksum(total), 1, attempt.base, attempt.number, self._group, lo, hi), total
            )

    def sum_groups(self, lo: int) -> None:
        attempt, groups = self._attempt, self._plan.groups
        if lo not in self._owned or lo in attempt.checks or any((lo, g) not in attempt.sums for g in groups):
            return
        hi = self._routes.bounds(self._owned[lo])[1]
        terms = [attempt.sums.pop((lo, g)) for g in groups]
        mean = add(terms, attempt.result[lo:hi], self._routes.model, lo, self._plan.samples)
        attempt.finish_slice(lo, hi, checksum(mean))

    def spread(self, lo: int) -> None:
        if lo not in self._owned:
            return
        piece, routes, attempt = self._owned[lo], self._routes, self._attempt
        hi = routes.bounds(piece)[1]
        message, mean = (
            Slice(attempt.checks[lo], 2, attempt.base, attempt.number, 0, lo, hi),
            attempt.result[lo:hi],
        )
        for group in routes.groups if routes.root(piece) == self._me else ():
            if group != self._group:
                self._send(routes.owner(group, piece), message, mean)
        # The decision waits for the columns, but not for this.
        for peer in routes.present[self._group]:
            if peer != self._me:
                self._send_soon(peer, message, mean)
        self._unspread -= 1
        if not self._unspread:
            attempt.share = attempt.digest_of(self._owned)

    def waiting(self) -> tuple[int, list[int]]:
        """The earliest stage at which an input is missing, and the stagers that owe one."""
        routes, attempt = self._routes, self._attempt
        if self._me not in routes.present[self._group]:  # nobody owes a quiet member anything
            return 0, []
        owed: list[list[int]] = [[], [], [], []]
        for piece in range(routes.slices):
            lo, hi = routes.bounds(piece)
            if lo in attempt.checks:
                continue
            if lo in self._unsummed:
                owed[BUNDLES] += [
                    peer for peer, bundle in self._plan.bundles if (bundle, lo, hi) not in self._inputs
                ]
            elif lo not in self._owned:
                owed[OWNERS_MEAN].append(routes.owner(self._group, piece))
            elif routes.root(piece) == self._me:
                lacking = [g for g in self._plan.groups if (lo, g) not in attempt.sums]
                owed[GROUPS_SUMS] += [routes.owner(g, piece) for g in lacking]
            else:
                owed[ROOTS_MEAN].append(routes.root(piece))
        return next(((stage, sorted(set(peers))) for stage, peers in enumerate(owed) if peers), (0, []))
