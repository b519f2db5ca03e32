"""A relay's word to the leader. In a large grid, most of it is one summary of the relay's row."""

from operator import le

from msgspec import DecodeError, Struct, msgpack

from headrace.core.messages.base import Message
from headrace.core.messages.rounds import EventBatches
from headrace.core.messages.status import Announcement, GradientStatus, Status
from headrace.core.stored.records import PartialSum

_decode = msgpack.Decoder(list[Status]).decode


class RowSummary(Struct, array_like=True, eq=False):
    """All that a round reads of some stagers' statuses. It never changes, so whatever is worked out from one
    holds for as long as the same one is given.
    """

    version: int  # the latest that any of them has heard of
    offers: list[tuple[int, list[PartialSum], list[Announcement]]]  # that build on it, each with its stager
    unannounced: int  # trainers that are expected to offer one too
    expected_later: int  # trainers that a round on a later version should expect
    unsealed: int  # of the offers
    has_gradients: bool
    computes_s: list[float]
    missing_rounds: list[Status]
    with_replicas: list[int]

    @staticmethod
    def of(statuses: list[Status]) -> "RowSummary":
        row = RowSummary(
            max((status.version for status in statuses), default=-1), [], 0, 0, 0, False, [], [], []
        )
        for status in statuses:
            own = status.gradients
            # Those who were in the last round, and have not reported since, are expected in the next.
            row.expected_later += own.working + len(own.partials)
            if status.version != row.version:
                row.unannounced += own.working + len(own.partials)
            else:
                row.unannounced += max(0, own.working - sum(each.trainers for each in own.announced))
                if own.partials or own.announced:
                    row.offers.append((status.stager, own.partials, own.announced))
                    row.unsealed += len(own.announced)
            row.has_gradients |= bool(own.working or own.announced or own.partials)
            if own.compute_s:
                row.computes_s.append(own.compute_s)
            if _is_missing_rounds(own):
                row.missing_rounds.append(status)
            if status.node.replicas:
                row.with_replicas.append(status.stager)
        row.computes_s.sort()
        return row


def _is_missing_rounds(gradients: GradientStatus) -> bool:
    return bool(gradients.misses or gradients.extension_s) or any(each.misses for each in gradients.announced)


class PackedRow(Struct, array_like=True):
    """The latest status of each member that takes part in rounds. The leader seldom needs to unpack them."""

    numbers: dict[int, int]  # of those statuses, by stager
    statuses: bytes  # in msgpack
    summary: RowSummary | None  # None if it is the same as the last on this link

    def unpack(self) -> list[Status]:
        try:
            return _decode(self.statuses)
        except (DecodeError, ValueError, OverflowError, RecursionError):  # as good as lost on the way
            return []

    def supersedes(self, numbers: dict[int, int]) -> bool:
        """Whether it has those statuses, or later ones."""
        return numbers.keys() <= self.numbers.keys() and all(
            map(le, numbers.values(), map(self.numbers.__getitem__, numbers))
        )


class ResultHeld(Struct, array_like=True, gc=False):
    """What a status that is still to come says: this stager has the whole result of that attempt."""

    stager: int
    attempt: int
    update: int  # its digest


class GroupReport(Message):
    statuses: list[Status]  # beside a `row`, only those that cannot wait: see stager/row_reports.py
    accused: tuple[int, ...] = ()  # the members whose pulses have stopped since those
    row: PackedRow | None = None
    event_batches: tuple[EventBatches, ...] = ()
    holding: ResultHeld | None = None
