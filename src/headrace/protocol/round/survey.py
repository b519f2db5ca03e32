"""What the leader knows of the open round. Both the round and its policy of waiting read this."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from headrace.core.layout import Routes
from headrace.core.messages import Announcement, Plan
from headrace.core.messages.rosters import Roster, receipts_in
from headrace.core.messages.rows import RowOffer
from headrace.protocol.round.copies import Copies


@dataclass(slots=True)
class Surveyed:
    """All that the leader knows of the stagers that are taking part."""

    rows: list[RowOffer]
    routes: Routes
    members: Collection[int]
    state: int  # the current version's digest, or 0 while the vote on it is open
    patience_s: float
    answer_s: float  # how long a healthy stager takes to answer
    alone: bool  # only one stager answers, so there can be no second copy
    rows_are_whole: bool  # no link between stagers is known to have been cut lately
    sidelined: RowOffer  # those that are in none of `rows`, as their gradients are not wanted


class Candidates:
    """The partial sums that could be part of the next version. There is a new one whenever they change."""

    def __init__(self, offers: list[RowOffer], unannounced: int) -> None:
        """`offers` have only those."""
        self.rosters = [offer.sealed for offer in offers if offer.sealed.receipts]
        self.sealed = receipts_in(self.rosters)  # by partial sum, as the next two
        self.open: dict[int, Announcement] = {}
        self.stagers: dict[int, int] = {}  # of both kinds
        for offer in offers:
            self.open |= offer.open
            self.stagers |= offer.stagers
        self.unannounced = unannounced  # trainers that are expected, but have not started
        in_sealed = sum(len(roster.trainers) for roster in self.rosters)
        self.submitted = in_sealed + sum(offer.open_submitted for offer in offers)  # gradients
        self.trainers = in_sealed + sum(offer.open_trainers for offer in offers)

    def receipts_of(self, partials: Collection[int]) -> dict[int, bytes]:
        """For one that is still open, what its stager expects, if anything."""
        if self.sealed.keys() == partials:
            return self.sealed
        receipts = {partial: each.receipt for partial, each in self.open.items()} | self.sealed
        return {partial: receipt for partial in partials if (receipt := receipts.get(partial))}

    def rosters_of(self, planned: "Planned") -> list[Roster]:
        """Its partial sums that are sealed, row by row."""
        partials, rosters = planned.partials.keys(), []
        for roster in self.rosters:
            if not roster.receipts.keys() <= partials:  # I8: a version names no partial sum beyond its plan's
                roster = roster.only(partials)
            rosters.append(roster)
        return [roster for roster in rosters if roster.receipts]

    def trainers_in(self, partials: Iterable[int]) -> int:
        sealed = {each.id: each for roster in self.rosters for each in roster.partials}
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
