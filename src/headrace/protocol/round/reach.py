"""Finds out which links between stagers work, so that one stall is enough to get round a cut.

Slices show only the first link at which each is stuck. So a stager whose attempt stands still *hails* all
of its row and column, and reports who has not answered. The leader keeps the largest set of stagers that the
other links join, and leaves out the *far side*. A single broken link within that set need cost nobody's
gradient: slices travel only to and from owners, so it is enough that neither end owns any.

None of this affects safety. If the round stalls again, cuts.py goes by the missing slices alone.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

from headrace.core.layout import Routes
from headrace.core.messages import Status
from headrace.protocol.round.cuts import Gap


def neighbours(routes: Routes, group: int, stager: int) -> set[int]:
    """Its row and its column."""
    return {*routes.present[group], *routes.column_of(stager)} - {stager}


class Hails:
    """A stager's. It hails once in an attempt."""

    def __init__(self) -> None:
        self.attempt, self._at, self._unanswered = 0, 0.0, set[int]()

    def begin(self, attempt: int, peers: Iterable[int], now: float) -> None:
        self.attempt, self._at, self._unanswered = attempt, now, set(peers)

    def hear(self, peer: int, attempt: int) -> None:
        if attempt == self.attempt:
            self._unanswered.discard(peer)

    def awaits(self, peer: int, attempt: int) -> bool:
        return attempt == self.attempt and peer in self._unanswered

    def unanswered(self, attempt: int, patience_s: float, now: float) -> tuple[int, ...]:
        is_overdue = attempt == self.attempt and now - self._at > patience_s
        return tuple(sorted(self._unanswered)) if is_overdue else ()


class FoundCut(NamedTuple):
    far_side: set[int]  # to be left out
    ends: set[int]  # of single broken links, to be relieved
    gaps: list[Gap]  # what neither explains


def find_cut(
    attempt: int,
    statuses: list[Status],
    routes: Routes,
    gaps: list[Gap],
    offering: set[int],
    relieved: Collection[int],
) -> FoundCut:
    """Some of `offering`, who have gradients, are always on the near side."""
    heard = {status.stager for status in statuses}
    broken = {
        frozenset((status.stager, peer))
        for status in statuses
        if status.sums.attempt == attempt
        for peer in status.sums.unanswered
        if peer in heard and peer != status.stager
        if peer not in status.sums.arriving  # on a slow link, the answer stands behind slices
    }
    links = broken | set(map(frozenset, gaps))
    sides = _sides(routes, heard, links) if broken else []
    near = max(sides, key=lambda side: (len(side & offering), len(side)), default=set())
    if len(near) < 2 or near.isdisjoint(offering):  # it may be that every link is slow
        return FoundCut(set(), set(), gaps)
    far_side = set[int]().union(*sides) - near
    if far_side:  # those that were cut from their relays are about to answer again, from an unknown side
        far_side |= routes.absent
    inner = sorted(sorted(link) for link in links if link.isdisjoint(far_side))
    if ends := _ends_to_relieve(inner, broken, routes, near, relieved):
        return FoundCut(far_side, ends, [])
    return FoundCut(far_side, set(), [(one, other) for one, other in inner])


def _sides(routes: Routes, heard: set[int], broken: set[frozenset[int]]) -> list[set[int]]:
    """A link that nobody has complained of is taken to work."""
    group_of = {stager: g for g, row in enumerate(routes.present) for stager in row if stager in heard}
    joined: dict[int, set[int]] = {stager: set() for stager in group_of}
    for stager, group in group_of.items():
        for peer in neighbours(routes, group, stager) & joined.keys():
            if frozenset((stager, peer)) not in broken:
                joined[stager].add(peer)
                joined[peer].add(stager)
    sides = []
    while joined:
        side, edge = set[int](), {next(iter(joined))}
        while edge:
            side |= edge
            edge = set[int]().union(*map(joined.pop, edge)) - side
        sides.append(side)
    return sides


def _ends_to_relieve(
    links: list[list[int]],
    broken: set[frozenset[int]],
    routes: Routes,
    near: set[int],
    relieved: Collection[int],
) -> set[int]:
    """All of these links' ends, or nobody if that would not do."""
    ends = {end for link in links for end in link}
    spared = ends.union(relieved)
    are_single = len(ends) == 2 * len(links) and broken.issuperset(map(frozenset, links))
    is_untried = not any(set(link).issubset(relieved) for link in links)
    leaves_owners = all(near.intersection(row) - spared for row in routes.present if not ends.isdisjoint(row))
    return ends if are_single and is_untried and leaves_owners and 2 * len(spared) < len(near) else set()
