"""The two counts that a version rests on: replicas that agree on its base, and copies of its result."""

from collections import Counter
from collections.abc import Iterable
from functools import reduce
from operator import xor
from typing import NamedTuple

from headrace.core.layout import Routes
from headrace.core.messages import Absent, Status

CUT_OFF_S = 1.0


class Missing(NamedTuple):
    """Corrects the number of voters that the statuses show."""

    voters: int = 0
    away: int = 0  # of all voters, those so long silent, or so far behind, that a moment more will not help


NOBODY = Missing()


class Vote:
    """The replicas' vote on a version's digest. Only gradients from the agreed weights count (I3).

    Every live replica has a vote, however slow it is to cast it. Half are enough once the rest have had a
    moment, so that one of two does not hold the other up. Fewer never are, unless all have voted.
    If one replica alone settles it, the others still have their say: see late_votes.py.
    """

    def __init__(self, version: int, lost_after_s: float) -> None:
        self._version, self._lost_after_s = version, lost_after_s
        self.state = 0  # the agreed digest; 0 while too few have voted, or it is a tie
        self.backers = 0  # the votes that settled it; 0 if it was on record already
        self.disputed = False  # it has been a tie, so none of the replicas can be trusted
        self.short_since: float | None = None  # something has been waiting for more votes since then

    def count(
        self,
        statuses: list[Status],
        recorded: int,
        patience_s: float | None,
        now: float,
        missing: Missing = NOBODY,
    ) -> int:
        """`recorded` is the digest that is already on record, or 0. Returns `state`.

        With no `patience_s`, nothing is waiting for the result yet, so only a majority settles it.
        """
        self.state = recorded or self.state  # I3: a digest that is on record is never voted on again
        if self.state:
            return self.state
        votes: Counter[int] = Counter()
        voters = missing.voters
        for status in statuses:
            voters += count_voters(status)
            for state, count in status.votes.items() if status.version == self._version else ():
                votes[state] += count
        if not votes:
            return 0
        (state, count), *rival = votes.most_common(2)
        waited = not rival and count >= voters - missing.away
        if patience_s is not None:
            self.short_since = now if self.short_since is None else self.short_since
            # Replicas that disagree prove that one is wrong, and then late votes are worth the wait.
            waited |= now - self.short_since > patience_s + (self._lost_after_s if rival else 0.0)
        if 2 * count < voters:  # I3: a minority's result is not taken for want of the others' votes
            waited = False
        if 2 * count > voters or votes.total() >= voters or waited:
            self.disputed |= bool(rival) and rival[0][1] == count  # I3: neither side of a tie is trusted
            self.state, self.backers = 0 if self.disputed else state, count
        return self.state


def count_voters(status: Status) -> int:
    """The active replicas that have the stager's version, or can reach it without a snapshot."""
    return max(status.replicas, status.active - status.blank)


def count_lagging(status: Status, version: int) -> int:
    """The voters that have yet to answer the version before, so that a moment more will not help."""
    lagging = sum(
        each.is_active and not each.is_past and each.version < version - 1 for each in status.computed
    )
    return max(0, min(lagging - status.blank, count_voters(status)))


def absent_voters(statuses: list[Status], version: int, restored_at: int, wait_s: float) -> list[Absent]:
    """The absent trainers that could vote if they came back.

    One that lacks an update which no stager has any longer would load a snapshot, of whatever the vote chose.
    """
    absent = [each for status in statuses for each in status.absent if each.for_s < wait_s]
    if not absent:
        return []
    logged = [min([status.log[0], *status.older]) for status in statuses if status.log[0] <= status.log[1]]
    return [each for each in absent if each.version >= max(restored_at, min([version, *logged]) - 1)]


class CutOff:
    """Counts the replicas that cannot vote, as their stager has had nothing of the update that they lack.

    They are not slow to answer: they have nothing to answer with until a cut heals, and the rest go on.
    """

    def __init__(self) -> None:
        self._since: dict[tuple[int, int], float] = {}  # by stager, and the update that it lacks

    def count(self, statuses: list[Status], patience_s: float, now: float) -> int:
        lacking = {(s.stager, s.lacks): s for s in statuses if s.lacks and not s.catching_up}
        self._since = {key: self._since.get(key, now) for key in lacking}
        stuck = (lacking[key] for key, since in self._since.items() if now - since > CUT_OFF_S + patience_s)
        return sum(count_voters(status) - status.replicas for status in stuck)


class Copies:
    """Whether an attempt's result would outlive any one node, and so may be decided.

    A copy is a stager that has the whole result, or a group whose owners each have their own slices of it.
    Two stagers or two groups are enough; one of each is not, since the stager may be in the group.
    Copies do not outlive a cut that parts them from every replica, so one must also be at hand.
    """

    def __init__(self, routes: Routes) -> None:
        self._groups = routes.owners_by_group.values()
        self._wholes: dict[int, int] = {}
        self._shares: dict[int, int] = {}

    def hear(self, stager: int, whole: int, share: int) -> None:
        """The digests that a stager reports, each 0 until it has that much."""
        if whole:
            self._wholes[stager] = whole
        if share:
            self._shares[stager] = share

    def in_stagers(self, needed: int) -> int:
        """The result's digest, if so many stagers agree on it; else 0."""
        return _agreed(self._wholes.values(), needed)

    def is_at_hand(self, with_replicas: list[int], digest: int) -> bool:
        """Whether one of these stagers has the whole result, if there are any."""
        return not with_replicas or digest in map(self._wholes.get, with_replicas)

    def in_groups(self) -> int:
        """The same, if two groups do."""
        by_groups = [
            reduce(xor, map(self._shares.__getitem__, owners)) or 1
            for owners in self._groups
            if owners <= self._shares.keys()
        ]
        return _agreed(by_groups, 2)


def _agreed(digests: Iterable[int], needed: int) -> int:
    return next((digest for digest, count in Counter(digests).most_common(1) if count >= needed), 0)
