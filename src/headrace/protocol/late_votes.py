"""Keeps the vote open on the versions that only one replica has computed, until they are committed.

Training goes on with one replica of two, and with one whose peers are out of reach (quorums.py), so nothing
checks its steps in time. But a version can be undone for as long as no commit has it. So:

    a commit waits      while a replica that has not computed those versions yet may still do so
    they are disputed   if it then gets another result. Nobody can say which is right, so as after a tie the
                        run is restored, and the dissenter is not reloaded from the other.

A leader does not know how the votes before its term went, and takes them all for votes of one.
"""

from collections.abc import Callable, Iterator

from pyroaring import BitMap

from headrace.core.messages import Status
from headrace.core.messages.rounds import Computed

Record = Callable[[int], int]  # a version's digest, or 0 if that is not known


class LateVotes:
    def __init__(self, saved: int, version: int) -> None:
        self._unchecked = BitMap(range(saved + 1, version))
        self.disputed: int | None = None  # the latest such version
        self.agreed = -1  # the latest that two replicas have voted for

    @property
    def is_open(self) -> bool:
        return bool(self._unchecked)

    def note_vote(self, version: int, backers: int) -> None:
        """`backers` is 0 for a digest that was on record already."""
        if backers < 2:
            self._unchecked.add(version)
        else:
            self.agreed = version

    def settle(self, saved: int) -> None:
        """The versions up to this one have been committed or undone."""
        if self._unchecked and self._unchecked.min() <= saved:
            self._unchecked.remove_range(0, saved + 1)
        if self.disputed is not None and self.disputed <= saved:
            self.disputed = None

    def count(self, statuses: list[Status], record: Record) -> None:
        if (version := self.find_dispute(statuses, record)) is not None:
            self.disputed = max(version, self.disputed or 0)

    def find_dispute(self, statuses: list[Status], record: Record) -> int | None:
        """A version that as many replicas got otherwise as got the digest on record."""
        dissents = [
            each.version
            for each in _computed(statuses)
            if each.version in self._unchecked
            if each.is_outvoted or record(each.version) not in (0, each.state)
        ]
        split = (v for v in set(dissents) if dissents.count(v) >= _backers(statuses, v, v, record))
        return max(split, default=None)

    def unchecked_in(self, version: int, statuses: list[Status], record: Record) -> int | None:
        """The last version up to this one that wants a second replica's vote, if there is any."""
        if not (self._unchecked and self._unchecked.min() <= version):
            return None
        first, last = self._unchecked.min(), self._unchecked[self._unchecked.rank(version) - 1]
        return last if _backers(statuses, first, last, record) < 2 else None


def is_any_behind(statuses: list[Status], version: int) -> bool:
    """Whether an active replica has yet to compute this version."""
    return any(each.is_active and each.version < version for each in _computed(statuses))


def can_catch_up(statuses: list[Status], held: int, version: int) -> bool:
    """Whether it has been sent the updates, or some stager has them. A snapshot would check nothing."""
    return version <= held or any(
        status.log[0] <= held + 1 and version <= status.log[1] for status in statuses
    )


def _computed(statuses: list[Status]) -> Iterator[Computed]:
    return (each for status in statuses for each in status.computed)


def _backers(statuses: list[Status], first: int, last: int, record: Record) -> int:
    """The replicas that have computed all of these versions, and got the digests on record."""
    return sum(
        each.loaded < first <= last <= each.version and (each.version > last or each.state == record(last))
        for each in _computed(statuses)
        if not each.is_outvoted
    )
