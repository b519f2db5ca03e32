"""Keeps the vote open on the versions that only one replica has computed, until they are committed.

Training goes on with one replica of two, and with one whose peers are out of reach (quorums.py), so nothing
checks its steps in time. But a version can be undone for as long as no commit has it. So:

    a commit waits      while a replica that has not computed those versions yet may still do so
    they are disputed   if it then gets another result. Nothing more is built, no dissenter is reloaded, and
                        the replicas that have yet to vote are awaited.

A dispute ends in one of three ways.

    the record stands   more replicas get its digest than dissent, and training goes on
    it is overruled     more get one other digest. Their state is committed as that version's, and restored,
                        so that only what was built on the wrong step is undone.
    a tie               nobody can say which is right, so the run goes back to the latest commit

A digest goes on record with whether two replicas voted for it, as they may be dead by the next leader's term.
"""

from collections import Counter
from collections.abc import Callable, Iterator

from pyroaring import BitMap

from headrace.core.messages import Status
from headrace.core.messages.rounds import Computed

Record = Callable[[int], int]  # a version's digest, or 0 if that is not known


class LateVotes:
    def __init__(self, saved: int, version: int, agreed: bytes) -> None:
        """`agreed` is the log state's."""
        self._unchecked = BitMap(range(saved + 1, version)) - BitMap.deserialize(agreed)
        self.disputed: set[int] = set()  # they stay so if the dissenters die
        self.agreed = -1  # the latest that two replicas have voted for
        # By version: the backers that have outvoted its dissenters. They may die or be reloaded first.
        self._won_by: dict[int, int] = {}

    @property
    def is_open(self) -> bool:
        return bool(self._unchecked)

    def note_vote(self, version: int, is_agreed: bool) -> None:
        if is_agreed:
            self.agreed = version
        else:
            self._unchecked.add(version)

    def settle(self, saved: int) -> None:
        """The versions up to this one have been committed or undone."""
        if self._unchecked and self._unchecked.min() <= saved:
            self._unchecked.remove_range(0, saved + 1)
        self.disputed = {version for version in self.disputed if version > saved}

    def count(self, statuses: list[Status], record: Record) -> None:
        self.disputed = self.find_disputes(statuses, record)
        won = set(self.dissents(statuses, record)) - self.disputed
        self._won_by = {version: self._most_backers(version, statuses, record) for version in won}

    def find_disputes(self, statuses: list[Status], record: Record) -> set[int]:
        """The versions that as many replicas got otherwise as got the digest on record."""
        dissents = Counter(self.disputed) | Counter(self.dissents(statuses, record))
        return {v for v, count in dissents.items() if count >= self._most_backers(v, statuses, record)}

    def _most_backers(self, version: int, statuses: list[Status], record: Record) -> int:
        return max(self._won_by.get(version, 0), _backers(statuses, version, version, record))

    def dissents(self, statuses: list[Status], record: Record) -> list[int]:
        """For each replica that got an unchecked version otherwise than the record, that version."""
        dissents = {
            (each.trainer, each.version)
            for each in _computed(statuses)
            if each.version in self._unchecked
            if each.is_outvoted or record(each.version) not in (0, each.state)
        }
        return [version for _, version in dissents]

    def unchecked_in(self, version: int, statuses: list[Status], record: Record) -> int | None:
        """The last version up to this one that wants a second replica's vote, if there is any."""
        if not (self._unchecked and self._unchecked.min() <= version):
            return None
        first, last = self._unchecked.min(), self._unchecked[self._unchecked.rank(version) - 1]
        return last if _backers(statuses, first, last, record) < 2 else None


def find_majority(statuses: list[Status], version: int, record: Record) -> int:
    """The digest that overrules the record of a disputed version, or 0."""
    voters = (each for each in _computed(statuses) if each.loaded < each.version == version)
    votes = Counter({each.trainer: each.state for each in voters}.values())
    votes[record(version)] = max(1, _backers(statuses, version, version, record))
    (state, count), *rival = votes.most_common(2)
    if rival and rival[0][1] == count:  # I3: neither side of a late tie overrules the other
        return 0
    return 0 if state == record(version) else state


def is_any_computing(statuses: list[Status], version: int) -> bool:
    """Whether an active replica is on its way to this version, with updates that it has been sent."""
    stuck = sum(held < version and state != 0 for status in statuses for held, state in status.behind)
    return sum(_is_behind(each, version) for each in _computed(statuses)) > stuck


def is_any_absent(statuses: list[Status], version: int, majority: int) -> bool:
    """Whether an absent trainer may have yet to vote on this version, or may hold its majority's state."""
    silent = (each for each in _computed(statuses) if not (each.is_active or each.is_past))
    unattached = (each for status in statuses for each in status.absent if not each.name)
    return any(each.version < version or each.state == majority for each in silent) or any(unattached)


def is_any_behind(statuses: list[Status], version: int) -> bool:
    """Whether an active replica has yet to compute this version."""
    return any(_is_behind(each, version) for each in _computed(statuses))


def can_catch_up(statuses: list[Status], held: int, version: int) -> bool:
    """Whether it has been sent the updates, or some stager has them. A snapshot would check nothing."""
    return version <= held or any(
        status.log[0] <= held + 1 and version <= status.log[1] for status in statuses
    )


def _is_behind(computed: Computed, version: int) -> bool:
    return computed.is_active and computed.version < version and not computed.is_outvoted


def _computed(statuses: list[Status]) -> Iterator[Computed]:
    return (each for status in statuses for each in status.computed)


def _backers(statuses: list[Status], first: int, last: int, record: Record) -> int:
    """The replicas that have computed all of these versions, and got the digests on record."""
    voters = (each for each in _computed(statuses) if each.loaded < first <= last <= each.version)
    return len({each.trainer for each in voters if each.version > last or each.state == record(last)})
