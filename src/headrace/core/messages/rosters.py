"""A row's sealed partial sums, made ready by its relay for the version that they will be in.

Every trainer waits while the leader proposes a version. So the relay has added up what the decision needs,
and packed what etcd will hold, and the leader takes both as they are.
"""

from collections.abc import Container, Iterable
from functools import cached_property

from msgspec import Struct
from msgspec.structs import replace

from headrace.core.monitoring.measures import Measures, pool
from headrace.core.stored.records import PartialSum, pack_roster, unpack_roster


class Roster(Struct, array_like=True, dict=True):
    packed: bytes  # the partial sums, without their receipts and measures: see `pack_roster`
    receipts: dict[int, bytes]  # by partial sum, in the same order
    measures: list[Measures | None]  # likewise
    pooled: Measures | None
    trainers: list[int]  # one for each gradient
    samples: int
    loss_sum: float  # over those samples

    @staticmethod
    def of(sealed: list[PartialSum]) -> "Roster":
        partials = [replace(partial, receipt=b"", measures=None) for partial in sealed]
        contributions = [each for partial in sealed for each in partial.contributions]
        measures = [partial.measures for partial in sealed]
        roster = Roster(
            pack_roster(partials),
            {partial.id: partial.receipt for partial in sealed},
            measures,
            pool(measures) if any(measures) else None,
            [each.trainer for each in contributions],
            sum(each.samples for each in contributions),
            sum((each.loss * each.samples for each in contributions), 0.0),
        )
        roster.__dict__["partials"] = partials
        return roster

    @cached_property
    def partials(self) -> list[PartialSum]:
        """As they are packed. Raises ValueError if that makes no sense."""
        return unpack_roster(self.packed)

    def is_sound(self) -> bool:
        """Every later leader must open what a version names, so one that cannot be opened is never named."""
        try:
            ids = [partial.id for partial in self.partials]
        except ValueError:
            return False
        return ids == list(self.receipts) and len(ids) == len(self.measures)

    def only(self, ids: Container[int]) -> "Roster":
        return Roster.of(
            [
                replace(partial, receipt=self.receipts[partial.id], measures=measures)
                for partial, measures in zip(self.partials, self.measures, strict=True)
                if partial.id in ids
            ]
        )


def receipts_in(rosters: Iterable[Roster]) -> dict[int, bytes]:
    receipts: dict[int, bytes] = {}
    for roster in rosters:
        receipts |= roster.receipts
    return receipts
