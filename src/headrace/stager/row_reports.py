"""How the relay of a large grid's row spares the leader its statuses.

Each stager sends about four a round, and the leader could not even decode those of thousands. So the relay
sends what the round needs as one `RowSummary`, and the statuses themselves *packed*. The leader unpacks the
latest about once a heartbeat, and until then they are as if on their way, which is always safe. A status also
goes by itself if the leader would otherwise wait for it:

    an answer    to a heartbeat
    a witness    one of the row's first two to vote for a digest, or to hold a whole result
    from one     that is suspected or relieved, or has just gained or lost the main trainer
    any          while a member needs help, since its mates are its nearest donors
"""

from collections import defaultdict
from collections.abc import Iterable

from msgspec import msgpack

from headrace.core.messages import Assignment, GroupReport, Status
from headrace.core.messages.rows import PackedRow, RowSummary

WITNESSES = 2


def is_spare_copy(before: Status, status: Status, row: Iterable[Status]) -> bool:
    """Whether it only says that one more member has a result which a mate with a replica has already.

    All of a row say so just as the leader decides, and their report would stand in its way.
    """
    update = status.sums.update
    return (
        update != 0
        and (status.heartbeat, status.node, status.gradients, status.catch_up)
        == (before.heartbeat, before.node, before.gradients, before.catch_up)
        and any(other.sums.update == update and other.node.replicas and other is not status for other in row)
    )


class RowPacker:
    """There is one for each link to the leader, and each layout."""

    def __init__(self) -> None:
        self._told: dict[int, Status] = {}  # each member's last that went by itself
        self._summary = b""  # the last that was sent
        self._version = -1
        self._witnesses: defaultdict[tuple[int, ...], set[int]] = defaultdict(set)  # since that version

    def pack(self, news: list[Status], latest: Iterable[Status], assignment: Assignment) -> GroupReport:
        """`latest` has every member's, and `news` those of them that have come since the last report."""
        suspected = set(assignment.round.suspected)
        row = [status for status in latest if status.stager not in suspected]
        summary = RowSummary.of(row)
        if summary.version != self._version:
            self._version, self._witnesses = summary.version, defaultdict(set)
        if not any(status.needs_help for status in row):
            apart = suspected.union(assignment.round.relieved)
            news = [status for status in news if status.stager in apart or self._cannot_wait(status)]
        self._told.update((status.stager, status) for status in news)
        # Encoded, since a relay's own status shares lists with its stager, which go on changing.
        before, self._summary = self._summary, msgpack.encode(summary)
        numbers = {status.stager: status.number for status in row}
        packed = PackedRow(numbers, msgpack.encode(row), None if before == self._summary else summary)
        return GroupReport(news, row=packed)

    def _cannot_wait(self, status: Status) -> bool:
        told, sums = self._told.get(status.stager), status.sums
        claims: list[tuple[int, ...]] = [(status.version, ballot.state) for ballot in status.node.ballots]
        if sums.update:
            claims.append((sums.attempt, sums.update, status.node.replicas > 0))
        open_ = [each for each in map(self._witnesses.__getitem__, claims) if len(each) < WITNESSES]
        is_witness = any(status.stager not in witnesses for witnesses in open_)
        for witnesses in open_:
            witnesses.add(status.stager)
        if is_witness or told is None or told.needs_help:
            return True
        return (told.heartbeat, told.node.main) != (status.heartbeat, status.node.main)
