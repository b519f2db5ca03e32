"""One summary for each row of the grid, which the leader reads in place of the row's statuses.

The leader surveys the round at every tick and after most reports, and a report brings news of only one row.
So a row is summed up once, when it has changed. In a large grid its relay does that (stager/row_reports.py).
The relay's summary is used only if it is of just the members that count, and of the latest status that is
known of each. So it is always the one that the leader would have made.
"""

from collections.abc import Callable

from headrace.core.layout import Layout
from headrace.core.messages import Status
from headrace.core.messages.rows import PackedRow, RowSummary


class Rows:
    def __init__(self, layout: Layout, status_of: Callable[[int], Status | None]) -> None:
        self._status_of = status_of
        # By row and member: the number of its latest status, packed or not.
        self._numbers = [
            {member.id: status.number if (status := status_of(member.id)) else 0 for member in group}
            for group in layout.groups
        ]
        self._row_of = {stager: row for row, members in enumerate(self._numbers) for stager in members}
        self._summaries: dict[int, RowSummary] = {}  # those that are up to date
        self._packed: dict[int, list[PackedRow]] = {}  # until they are taken or superseded
        self._left_out: set[int] = set()

    def hear(self, statuses: list[Status]) -> None:
        for status in statuses:
            row = self._row_of.get(status.stager)
            if row is not None and status.number > self._numbers[row][status.stager]:
                self._numbers[row][status.stager] = status.number
                self._summaries.pop(row, None)

    def hear_packed(self, packed: PackedRow) -> bool:
        """Whether its row's summary may have changed."""
        if (row := self._row_of.get(next(iter(packed.numbers), 0))) is None:
            return False
        known, before = self._numbers[row], self._summaries.pop(row, None)
        older = self._packed.get(row, ())
        self._packed[row] = [*(each for each in older if not packed.supersedes(each.numbers)), packed]
        counting = known
        if not self._left_out.isdisjoint(known):
            counting = {stager: number for stager, number in known.items() if stager not in self._left_out}
        if packed.summary and len(packed.numbers) == len(counting) and packed.supersedes(counting):
            known |= packed.numbers
            self._summaries[row] = packed.summary
            return packed.summary is not before
        known |= {stager: max(number, packed.numbers.get(stager, 0)) for stager, number in known.items()}
        return True

    def take_packed(self, of: tuple[int, ...] = ()) -> list[Status]:
        """From these stagers' rows, or else from all. The caller has the membership hear them."""
        rows = [self._row_of.get(stager, -1) for stager in of] or list(self._packed)
        return [status for row in rows for each in self._packed.pop(row, ()) for status in each.unpack()]

    def without(self, left_out: set[int]) -> list[RowSummary]:
        for stager in left_out ^ self._left_out:
            self._summaries.pop(self._row_of.get(stager, -1), None)
        self._left_out = left_out
        return [self._summaries.get(row) or self._sum_up(row) for row in range(len(self._numbers))]

    def are_all_in(self, base: int, sealed: bool) -> bool:
        """Whether every trainer that is expected has begun on this version, or is `sealed` too."""
        rows = (self._summaries.get(row) or self._sum_up(row) for row in reversed(range(len(self._numbers))))
        return not any(
            row.unannounced or (sealed and row.unsealed) if row.version == base else row.expected_later
            for row in rows
        )

    def _sum_up(self, row: int) -> RowSummary:
        known = self._numbers[row]
        unpacked = (s for each in self._packed.get(row, ()) for s in each.unpack())
        latest = {status.stager: status for status in unpacked if status.number == known.get(status.stager)}
        statuses = (latest.get(s) or self._status_of(s) for s in known if s not in self._left_out)
        summary = self._summaries[row] = RowSummary.of([status for status in statuses if status])
        return summary
