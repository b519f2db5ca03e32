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
For the same reason the log state keeps what each replica has computed of the versions whose vote is open:
a vote for the record stands, though its replica dies or is reloaded.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from msgspec import Struct
from msgspec.structs import replace
from pyroaring import BitMap

from headrace.core.messages import Status
from headrace.core.messages.rounds import Computed

Record = Callable[[int], int]  # a version's digest, or 0 if that is not known
MOST_VOTERS = 256  # that are remembered; the living count besides


class LateVoter(Struct, frozen=True, array_like=True):
    """The versions that one replica computed between two loads, as far as a leader has heard."""

    trainer: int
    loaded: int  # the one before them
    version: int  # the last of them
    state: int  # its digest
    is_upheld: bool = False  # that digest is the one on record, which a later leader may not know


class LateVotes:
    def __init__(self, saved: int, version: int, agreed: bytes, voters: Iterable[LateVoter]) -> None:
        """The last two are the log state's."""
        self._unchecked = BitMap(range(saved + 1, version)) - BitMap.deserialize(agreed)
        self.disputed: set[int] = set()  # they stay so if the dissenters die
        self.agreed = -1  # the latest that two replicas have voted for
        self._voters = {(each.trainer, each.loaded): each for each in voters}

    @property
    def voters(self) -> list[LateVoter]:
        return list(self._voters.values())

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
        self._voters = {key: each for key, each in self._voters.items() if each.version > saved}

    def remember(self, statuses: list[Status], latest: int, durable: Record) -> None:
        """`durable` leaves out a digest that the next leader could still settle otherwise."""
        voters, unchecked = self._voters, self._unchecked
        for each in (each for each in _computed(statuses) if max(0, each.loaded) < each.version <= latest):
            known = voters.get(key := (each.trainer, each.loaded))
            is_news = each.version > known.version if known else len(voters) < MOST_VOTERS
            if is_news and unchecked.rank(each.version) > unchecked.rank(max(0, each.loaded)):
                voters[key] = LateVoter(each.trainer, each.loaded, each.version, each.state)
        for key, voter in voters.items():
            if not voter.is_upheld and durable(voter.version) == voter.state != 0:
                voters[key] = replace(voter, is_upheld=True)

    def count(self, statuses: list[Status], record: Record) -> None:
        self.disputed = self.find_disputes(statuses, record)

    def find_disputes(self, statuses: list[Status], record: Record) -> set[int]:
        """The versions that as many replicas got otherwise as got the digest on record."""
        dissents = Counter(self.disputed) | Counter(self.dissents(statuses, record))
        return {v for v, count in dissents.items() if count >= self._count_backers(v, statuses, record)}

    def find_majority(self, statuses: list[Status], version: int, record: Record) -> int:
        """The digest that overrules the record of a disputed version, or 0."""
        voters = (each for each in _computed(statuses) if each.loaded < each.version == version)
        votes = Counter({each.trainer: each.state for each in voters}.values())
        votes[record(version)] = max(1, self._count_backers(version, statuses, record))
        (state, count), *rival = votes.most_common(2)
        if rival and rival[0][1] == count:  # I3: neither side of a late tie overrules the other
            return 0
        return 0 if state == record(version) else state

    def _count_backers(self, version: int, statuses: list[Status], record: Record) -> int:
        backers = _backers(_computed(statuses), version, version, record)
        # I20: a vote for the record stands, though its replica has died or been reloaded.
        backers.update(self._remembered_backers(version, record))
        return len(backers)

    def _remembered_backers(self, version: int, record: Record) -> set[int]:
        upheld = {
            each.trainer for each in self.voters if each.is_upheld and each.loaded < each.version == version
        }
        return upheld | _backers(self.voters, version, version, record)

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
        return last if len(_backers(_computed(statuses), first, last, record)) < 2 else None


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


def _backers(replicas: Iterable[Computed | LateVoter], first: int, last: int, record: Record) -> set[int]:
    """The replicas that have computed all of these versions, and got the digests on record."""
    voters = (each for each in replicas if each.loaded < first <= last <= each.version)
    return {each.trainer for each in voters if each.version > last or each.state == record(last)}
