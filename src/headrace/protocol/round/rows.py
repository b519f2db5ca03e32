"""One summary for each row of the grid, which the leader reads in place of the row's statuses.

The leader surveys the round at every tick and after most reports, and a report brings news of only one row.
So a row is summed up once, when it has changed. A summary never changes, so whatever is worked out from one
holds for as long as the same one is given.
"""

from collections.abc import Callable, Iterable

from headrace.core.layout import Layout
from headrace.core.messages import Status
from headrace.core.messages.status import GradientStatus


class RowSummary:
    def __init__(self, statuses: list[Status]) -> None:
        self.statuses = statuses
        gradients = [status.gradients for status in statuses]
        self.has_gradients = any(each.working or each.announced or each.partials for each in gradients)
        self.computes_s = sorted(each.compute_s for each in gradients if each.compute_s)
        self.missing_rounds = [status for status in statuses if _is_missing_rounds(status.gradients)]
        self.with_replicas = [status.stager for status in statuses if status.node.replicas]


def _is_missing_rounds(gradients: GradientStatus) -> bool:
    return bool(gradients.misses or gradients.extension_s) or any(each.misses for each in gradients.announced)


class Rows:
    def __init__(self, layout: Layout, status_of: Callable[[int], Status | None]) -> None:
        self._members = [[member.id for member in group] for group in layout.groups]
        self._row_of = {stager: row for row, members in enumerate(self._members) for stager in members}
        self._status_of = status_of
        self._summaries: dict[int, RowSummary] = {}  # those that are up to date
        self._left_out: set[int] = set()

    def note_news(self, stagers: Iterable[int]) -> None:
        for stager in stagers:
            self._summaries.pop(self._row_of.get(stager, -1), None)

    def without(self, left_out: set[int]) -> list[RowSummary]:
        self.note_news(left_out ^ self._left_out)
        self._left_out = left_out
        return [self._summaries.get(row) or self._sum_up(row) for row in range(len(self._members))]

    def _sum_up(self, row: int) -> RowSummary:
        statuses = (self._status_of(stager) for stager in self._members[row] if stager not in self._left_out)
        summary = self._summaries[row] = RowSummary([status for status in statuses if status])
        return summary
