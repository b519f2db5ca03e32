"""What the leader knows of the open round. Both the round and its policy of waiting read this."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field

from headrace.core.layout import Routes
from headrace.core.messages import Announcement, Plan
from headrace.core.messages.rows import RowSummary
from headrace.core.stored.records import PartialSum
from headrace.protocol.round.copies import Copies


@dataclass(slots=True)
class Surveyed:
    """All that the leader knows of the stagers that are taking part."""

    rows: list[RowSummary]
    routes: Routes
    members: Collection[int]
    state: int  # the current version's digest, or 0 while the vote on it is open
    patience_s: float
    answer_s: float  # how long a healthy stager takes to answer
    alone: bool  # only one stager answers, so there can be no second copy
    rows_are_whole: bool  # no link between stagers is known to have been cut lately
    sidelined: RowSummary  # those that are in none of `rows`, as their gradients are not wanted


@dataclass
class Candidates:
    """The partial sums that could be part of the next version."""

    sealed: dict[int, PartialSum] = field(default_factory=dict)
    open: dict[int, Announcement] = field(default_factory=dict)
    stagers: dict[int, int] = field(default_factory=dict)  # of both kinds
    unannounced: int = 0  # trainers that are expected, but have not started
    submitted: int = 0  # gradients
    trainers: int = 0  # in both kinds
    has_offers: bool = False  # some partial sum builds on this version, whether or not it can count

    def add(self, other: "Candidates") -> None:
        self.sealed |= other.sealed
        self.open |= other.open
        self.stagers |= other.stagers
        self.unannounced += other.unannounced
        self.submitted += other.submitted
        self.trainers += other.trainers
        self.has_offers |= other.has_offers

    def receipts_of(self, partials: Iterable[int]) -> dict[int, bytes]:
        """For one that is still open, what its stager expects, if anything."""
        offers = self.open | self.sealed
        return {p: each.receipt for p in partials if (each := offers.get(p)) and each.receipt}

    def trainers_in(self, partials: Iterable[int]) -> int:
        sealed = self.sealed
        return sum(len(sealed[p].contributions) if p in sealed else self.open[p].trainers for p in partials)


@dataclass
class Planned:
    attempt: int
    at: float
    partials: dict[int, int]  # the stager of each
    plans: list[Plan]  # one for each group
    needs: set[int]  # contributors and owners
    copies: Copies
    is_redo: bool  # the round has had another
    progress: float = 0.0  # the share of the vector that all of its partial sums have streamed
