"""A relay's word to the leader. Most of it is its row's one *offer* to the open round."""

from collections.abc import Container
from operator import le

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from headrace.core.messages.base import Message
from headrace.core.messages.rosters import Roster
from headrace.core.messages.rounds import EventBatches
from headrace.core.messages.status import Announcement, GradientStatus, Status
from headrace.core.stored.records import PartialSum

_decode = msgpack.Decoder(list[Status]).decode


class RowOffer(Struct, array_like=True, eq=False):
    """All that a round reads of some stagers' statuses. It never changes, so whatever is worked out from one
    holds for as long as the same one is given.
    """

    version: int  # the latest that any of them has heard of
    stagers: dict[int, int]  # by each partial sum that builds on it
    state: int  # the digest that all of those were computed on, or 0 if they differ
    open: dict[int, Announcement]  # those that are announced
    sealed: Roster  # and the rest
    open_trainers: int
    open_submitted: int  # gradients
    unannounced: int  # trainers that are expected to offer a partial sum too
    expected_later: int  # trainers that a round on a later version should expect
    has_gradients: bool
    computes_s: list[float]
    missing_rounds: list[Status]
    with_replicas: list[int]

    @staticmethod
    def of(statuses: list[Status]) -> "RowOffer":
        version = max((status.version for status in statuses), default=-1)
        every = [status.gradients for status in statuses]
        current = {status.stager: status.gradients for status in statuses if status.version == version}
        sealed = [partial for own in current.values() for partial in own.partials]
        announced = [each for own in current.values() for each in own.announced]
        states = {each.state for each in sealed} | {each.state for each in announced}
        # Those who were in the last round, and have not reported since, are expected in the next.
        expected = sum(own.working + len(own.partials) for own in every)
        begun = sum(
            len(own.partials) + min(own.working, sum(each.trainers for each in own.announced))
            for own in current.values()
        )
        stagers = {}
        for stager, own in current.items():
            offered: list[PartialSum | Announcement] = [*own.partials, *own.announced]
            for each in offered:
                stagers[each.id] = stager
        return RowOffer(
            version=version,
            stagers=stagers,
            state=states.pop() if len(states) == 1 else 0,
            open={each.id: each for each in announced},
            sealed=Roster.of(sealed),
            open_trainers=sum(each.trainers for each in announced),
            open_submitted=sum(each.submitted for each in announced),
            unannounced=expected - begun,
            expected_later=expected,
            has_gradients=any(own.working or own.announced or own.partials for own in every),
            computes_s=sorted(own.compute_s for own in every if own.compute_s),
            missing_rounds=[status for status in statuses if _is_missing_rounds(status.gradients)],
            with_replicas=[status.stager for status in statuses if status.node.replicas],
        )

    def is_sound(self) -> bool:
        return (
            self.sealed.is_sound() and self.stagers.keys() == self.open.keys() | self.sealed.receipts.keys()
        )

    def only(self, ids: Container[int]) -> "RowOffer":
        """With these of its partial sums."""
        announced = {partial: each for partial, each in self.open.items() if partial in ids}
        return replace(
            self,
            stagers={partial: stager for partial, stager in self.stagers.items() if partial in ids},
            open=announced,
            sealed=self.sealed.only(ids),
            open_trainers=sum(each.trainers for each in announced.values()),
            open_submitted=sum(each.submitted for each in announced.values()),
        )


def _is_missing_rounds(gradients: GradientStatus) -> bool:
    return bool(gradients.misses or gradients.extension_s) or any(each.misses for each in gradients.announced)


class PackedRow(Struct, array_like=True):
    """The latest status of each member that takes part in rounds. The leader seldom needs to unpack them."""

    numbers: dict[int, int]  # of those statuses, by stager
    statuses: bytes  # in msgpack
    offer: RowOffer | None  # None if it is the same as the last on this link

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
    holdings: tuple[ResultHeld, ...] = ()
    hung_up: tuple[int, ...] = ()  # the members whose links have gone down since `statuses`, as at a death
