"""How a row's first relay spares the leader its statuses.

Each stager sends about four a round, and the leader could not even decode those of thousands. So the relay
sends what the round needs as one `RowOffer`, and the statuses themselves *packed*. The leader unpacks the
latest about once a heartbeat, and until then they are as if on their way, which is always safe. A status also
goes by itself if the leader would otherwise wait for it:

    an answer    to a heartbeat
    a witness    one of the row's first two to vote for a digest, or to have repeated its step
    from one     that is suspected or relieved, or has just gained or lost the main trainer
    any          while a member needs help, since its mates are its nearest donors

Every row has its result at about the same time, just as the leader decides. So a status with no other news
than that waits for the next report, and a `ResultHeld` of a few bytes goes ahead of it. Nothing can be
decided before the row's offer is sealed, so that word waits until then, and shares its report.

Slow nodes are judged at the decision, and the next round's statuses have other transits. So a status with a
slow transit does not wait, nor does word of a result overtake it.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec import msgpack

from headrace.core.messages import Assignment, GroupReport, Status
from headrace.core.messages.rows import PackedRow, ResultHeld, RowOffer
from headrace.protocol.round.slow_nodes import ALLOWANCE

WITNESSES = 2


def is_only_of_sums(before: Status, status: Status) -> bool:
    """Whether it says nothing new of anything else that the leader may be waiting for."""
    return (status.heartbeat, status.version) == (before.heartbeat, before.version) and (
        status.gradients,
        status.node,
        status.catch_up,
    ) == (before.gradients, before.node, before.catch_up)


def has_slow_transit(before: Status, status: Status) -> bool:
    """Whether it tells of a new one that is long enough to count against a node (slow_nodes.py)."""
    least_s, known = ALLOWANCE * status.gradients.compute_s, before.sums.transits
    return any(0 < least_s < transit[1] and transit not in known for transit in status.sums.transits)


def is_sealed(assignment: Assignment, latest: Mapping[int, Status]) -> bool:
    """Whether all of the row's part in the plan is. That is so if it has none."""
    plan, decision = assignment.round.plan, assignment.decision
    version = decision.version if decision else -1
    return all(
        (status := latest.get(stager)) and status.version == version and status.gradients.partials
        for stager, _ in (reversed(plan.partials) if plan else ())
    )


def holding_in(before: Status, status: Status, row: Iterable[Status], wanted: int) -> ResultHeld | None:
    """If it is one of the row's first `wanted` to hold a whole result, or the first beside a replica."""
    sums = status.sums
    if not sums.update or (sums.attempt, sums.update) == (before.sums.attempt, before.sums.update):
        return None
    others = [
        each for each in row if each.sums.attempt == sums.attempt and each.sums.update and each is not status
    ]
    is_first_at_hand = status.node.replicas and not any(each.node.replicas for each in others)
    return (
        ResultHeld(status.stager, sums.attempt, sums.update)
        if len(others) < wanted or is_first_at_hand
        else None
    )


class RowPacker:
    """There is one for each link to the leader, and each layout."""

    def __init__(self) -> None:
        self._told: dict[int, Status] = {}  # each member's last that went by itself
        self._offer = b""  # the last that was sent
        self._version = -1
        self._witnesses: defaultdict[tuple[int, ...], set[int]] = defaultdict(set)  # since that version

    def pack(self, news: list[Status], latest: Iterable[Status], assignment: Assignment) -> GroupReport:
        """`latest` has every member's, and `news` those of them that have come since the last report."""
        suspected = set(assignment.round.suspected)
        row = [status for status in latest if status.stager not in suspected]
        offer = RowOffer.of(row)
        if offer.version != self._version:
            self._version, self._witnesses = offer.version, defaultdict(set)
        if not any(status.needs_help for status in row):
            apart = suspected.union(assignment.round.relieved)
            news = [status for status in news if status.stager in apart or self._cannot_wait(status)]
        self._told.update((status.stager, status) for status in news)
        # Encoded, since a relay's own status shares lists with its stager, which go on changing.
        before, self._offer = self._offer, msgpack.encode(offer)
        numbers = {status.stager: status.number for status in row}
        packed = PackedRow(numbers, msgpack.encode(row), None if before == self._offer else offer)
        return GroupReport(news, row=packed)

    def _cannot_wait(self, status: Status) -> bool:
        told = self._told.get(status.stager)
        claims = [
            (status.version, ballot.state, ballot.is_repeated, n > 0)
            for n, ballot in enumerate(status.node.ballots)
        ]
        open_ = [each for each in map(self._witnesses.__getitem__, claims) if len(each) < WITNESSES]
        is_witness = any(status.stager not in witnesses for witnesses in open_)
        for witnesses in open_:
            witnesses.add(status.stager)
        if is_witness or told is None or told.needs_help:
            return True
        return (told.heartbeat, told.node.main) != (status.heartbeat, status.node.main)
