"""Each row's offer, which the leader reads in place of the row's statuses.

The row's first relay makes it (stager/row_reports.py). That one is used only if it is of just the members
that count, and of the latest status that is known of each. Otherwise the leader makes it from the statuses.
So it is the same whoever makes it, and two relays' offers are never merged.
"""

from collections.abc import Callable, KeysView

from headrace.core.layout import Layout
from headrace.core.messages import Status
from headrace.core.messages.rows import PackedRow, RowOffer


class Rows:
    def __init__(self, layout: Layout, status_of: Callable[[int], Status | None]) -> None:
        self._status_of = status_of
        # By row and member: the number of its latest status, packed or not.
        self._numbers = [
            {member.id: status.number if (status := status_of(member.id)) else 0 for member in group}
            for group in layout.groups
        ]
        self._row_of = {stager: row for row, members in enumerate(self._numbers) for stager in members}
        self._offers: dict[int, RowOffer] = {}  # those that are up to date
        self._packed: dict[int, list[PackedRow]] = {}  # until they are taken or superseded
        self._left_out: set[int] = set()

    def hear(self, statuses: list[Status]) -> None:
        for status in statuses:
            row = self._row_of.get(status.stager)
            if row is not None and status.number > self._numbers[row][status.stager]:
                self._numbers[row][status.stager] = status.number
                self._offers.pop(row, None)

    def hear_packed(self, packed: PackedRow) -> bool:
        """Whether its row's offer may have changed."""
        if (row := self._row_of.get(next(iter(packed.numbers), 0))) is None:
            return False
        known, before = self._numbers[row], self._offers.pop(row, None)
        older = self._packed.get(row, ())
        self._packed[row] = [*(each for each in older if not packed.supersedes(each.numbers)), packed]
        counting = known
        if not self._left_out.isdisjoint(known):
            counting = {stager: number for stager, number in known.items() if stager not in self._left_out}
        offer, is_of_all = packed.offer, len(packed.numbers) == len(counting) and packed.supersedes(counting)
        if offer and is_of_all and (offer is before or offer.is_sound()):
            known |= packed.numbers
            self._offers[row] = offer
            return offer is not before
        known |= {stager: max(number, packed.numbers.get(stager, 0)) for stager, number in known.items()}
        return True

    def take_packed(self, of: tuple[int, ...] = ()) -> list[Status]:
        """From these stagers' rows, or else from all. The caller has the membership hear them."""
        rows = [self._row_of.get(stager, -1) for stager in of] or list(self._packed)
        taken = [each for row in rows for each in self._packed.pop(row, ()) if self._has_news(each)]
        return [status for each in taken for status in each.unpack()]

    def _has_news(self, packed: PackedRow) -> bool:
        heard = map(self._status_of, packed.numbers)
        return any(
            not s or s.number < number for s, number in zip(heard, packed.numbers.values(), strict=True)
        )

    def without(self, left_out: set[int]) -> list[RowOffer]:
        for stager in left_out ^ self._left_out:
            self._offers.pop(self._row_of.get(stager, -1), None)
        self._left_out = left_out
        return [self._offers.get(row) or self._make_offer(row) for row in range(len(self._numbers))]

    def are_all_in(self, base: int, planned: KeysView[int] | None) -> bool:
        """Whether all of the plan is sealed or, if there is none, every trainer has begun on this version."""
        rows = (self._offers.get(row) or self._make_offer(row) for row in reversed(range(len(self._numbers))))
        if planned is not None:
            return all(row.version != base or planned.isdisjoint(row.open.keys()) for row in rows)
        return not any(row.unannounced if row.version == base else row.expected_later for row in rows)

    def _make_offer(self, row: int) -> RowOffer:
        known = self._numbers[row]
        unpacked = (s for each in self._packed.get(row, ()) for s in each.unpack())
        latest = {status.stager: status for status in unpacked if status.number == known.get(status.stager)}
        statuses = (latest.get(s) or self._status_of(s) for s in known if s not in self._left_out)
        offer = self._offers[row] = RowOffer.of([status for status in statuses if status])
        return offer
