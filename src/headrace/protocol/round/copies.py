"""The count that a decision rests on: the copies of an attempt's result."""

from collections import Counter
from collections.abc import Iterable
from functools import reduce
from operator import xor

from headrace.core.layout import Routes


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

    @property
    def has_whole(self) -> bool:
        return bool(self._wholes)

    def in_stagers(self, needed: int) -> int:
        """The result's digest, if so many stagers agree on it; else 0."""
        return _agreed(self._wholes.values(), needed)

    def is_at_hand(self, with_replicas: list[int], digest: int) -> bool:
        """Whether one of these stagers has the whole result, if there are any."""
        return not with_replicas or digest in map(self._wholes.get, with_replicas)

    def can_do_without(self, stagers: set[int]) -> bool:
        """Whether a group with none of these has the result, which its owners will then each have whole."""
        return any(
            len(owners) > 1  # I18: a row of one makes no second copy
            and owners.isdisjoint(stagers)  # I18: a silent owner's mates never get its slices
            and owners <= self._shares.keys()  # I18: a sum that a silent stager still owes never comes
            for owners in self._groups
        )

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
