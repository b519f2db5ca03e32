"""Whom to leave out when an attempt stands still, so that those who are left can reach each other.

All that is known are the *gaps*: who owes slices to whom, at the earliest stage that lacks any. A round's
first stall is taken for the fault of a few nodes, and `_cover` names as few as it can. If the round stalls
again, the network is taken to be split. Leaving out a few more would then only put others in their place, at
a stall each, so `_other_sides` keeps what has been seen to work, and names all the rest. That settles the
rows in one stall and the columns in the next, however large the grid is.

Slices that arrived before the cut can hide a gap, so that may not be the end. Then a single row is kept, and
after that a single stager, which needs no link. So no round stalls more than five times.
"""

from collections import Counter
from random import Random

from headrace.protocol.round.attempt import AWAITS_OWNER, AWAITS_PARTIALS, AWAITS_ROW_SUMS

Gap = tuple[int, int]  # who owes, and who waits

ONE_ROW_STALLS = 4


def _cover(gaps: list[Gap], offering: set[int], random: Random) -> set[int]:
    """Few stagers that touch every gap: the busiest ends first, and then those with least to give."""
    culprits: set[int] = set()
    random.shuffle(gaps)
    while gaps:
        ends = Counter(end for gap in gaps for end in gap)
        last = offering - culprits if len(offering - culprits) == 1 else set()
        culprit = max(ends, key=lambda end: (end not in last, ends[end], end not in offering))
        culprits.add(culprit)
        gaps = [gap for gap in gaps if culprit not in gap]
    return culprits


def choose_culprits(
    stalls: int, stage: int, gaps: list[Gap], rows: list[list[int]], offering: set[int], random: Random
) -> set[int]:
    """`stalls` counts this round's. Some of `offering`, who have gradients, are always left."""
    culprits = _other_sides(stage, gaps, rows, offering) if stalls > 1 else set()
    culprits |= _cover([gap for gap in gaps if culprits.isdisjoint(gap)], offering - culprits, random)
    if offering <= culprits:
        culprits = _cover(gaps, offering, random)
    if stalls >= ONE_ROW_STALLS and (left := offering - culprits):
        kept = (
            max(rows, key=lambda row: len(left.intersection(row)))
            if stalls == ONE_ROW_STALLS
            else [min(left)]
        )
        culprits.update(member for row in rows for member in row if member not in kept)
    return culprits


def _other_sides(stage: int, gaps: list[Gap], rows: list[list[int]], offering: set[int]) -> set[int]:
    """All but one side of each row; or, if the gaps are between rows, all but one side's rows.

    A *hub* is the end of a gap that deals with all the others: an owner within its row, or a root among the
    rows. So the peers that it has no gap with are on its side. One that reaches nobody is more likely at
    fault than all of them are, and goes itself.
    """
    is_gathering = stage in (AWAITS_PARTIALS, AWAITS_ROW_SUMS)
    spokes = [(waiter, debtor) if is_gathering else (debtor, waiter) for debtor, waiter in gaps]
    if stage in (AWAITS_PARTIALS, AWAITS_OWNER):
        scopes = [[frozenset([member]) for member in row] for row in rows]
    else:
        scopes = [[frozenset(row) for row in rows if row]]
    return {member for parts in scopes for member in _outside(parts, spokes, offering)}


def _outside(parts: list[frozenset[int]], spokes: list[tuple[int, int]], offering: set[int]) -> set[int]:
    """Each of `parts` stays or goes as a whole. `spokes` are pairs of a hub and a peer that it misses."""
    part_of = {member: part for part in parts for member in part}
    missed: dict[frozenset[int], set[frozenset[int]]] = {}
    for hub, peer in spokes:
        if hub in part_of and peer in part_of and peer not in part_of[hub]:
            missed.setdefault(part_of[hub], set()).add(part_of[peer])
    if not missed:
        return set()
    best = min(missed, key=lambda part: len(missed[part]))
    outside = set[int]().union(*missed[best])
    if len(missed[best]) == len(parts) - 1 > 1 and not offering.isdisjoint(outside):
        return set(best)
    if offering.isdisjoint(part_of.keys() - outside):  # a side with no gradient is of no use
        kept = max(parts, key=lambda part: len(part & offering))
        return part_of.keys() - kept if kept & offering else outside
    return outside
