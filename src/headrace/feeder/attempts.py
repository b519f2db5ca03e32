"""Tells a step that was done again from one with several boxes, where rows are matched by id.

A simulation that goes back to just before its last put repeats that step's number, so its rank sees no
rewind. But a particle lies in one box, so puts whose ids mostly come again in the step are an attempt that
was thrown away. A few ids of each put are sought, which takes one pass over the rest.

A put that the rank has shed shows no ids. But a step that was done again also has about twice the puts and
the rows of its target, which is never shed in part. Either alone could be a new mesh, or particles leaving.
"""

from collections.abc import Sequence

import numpy as np

from headrace.core.columns import Array

PROBES, TO_CONFIRM = 16, 512  # of each put
SIEVE, AT_ONCE = 1 << 16, 1 << 18
SURPLUS = 1.5  # between one attempt and two


class StepSize:
    """A kind's puts in one step, but for those that had no slot: a tally does not count by kind or step."""

    def __init__(self) -> None:
        self._puts = self._nbytes = 0
        self._has_unseen = False

    def add(self, nbytes: int, is_seen: bool) -> None:
        self._puts, self._nbytes = self._puts + 1, self._nbytes + nbytes
        self._has_unseen |= not is_seen

    def may_hide_an_attempt(self, target: "StepSize") -> bool:
        is_larger = self._puts > SURPLUS * target._puts and self._nbytes > SURPLUS * target._nbytes
        return self._has_unseen and is_larger


def thrown_away(ids: Sequence[Array]) -> int:
    """How many of a step's first puts were. Each has a row or more, and all have one dtype."""
    return _by_probes(ids, PROBES) and _by_probes(ids, TO_CONFIRM)


def _by_probes(ids: Sequence[Array], count: int) -> int:
    """They lie at random, since evenly spaced ones can all be in a lattice's ghost layer."""
    ids = [each.view(f"u{each.itemsize}") for each in ids]
    points = np.random.default_rng(count).random(count)
    probes = [each if len(each) <= count else each[(points * len(each)).astype(np.int64)] for each in ids]
    sought, sieve = np.unique(np.concatenate(probes)), np.zeros(SIEVE, bool)
    sieve[sought.astype(np.uint16)] = True
    found, shares = np.zeros(len(sought), np.int64), np.zeros(len(ids))
    for at in reversed(range(len(ids))):
        later = found[own := np.searchsorted(sought, probes[at])]
        for first in range(0, len(ids[at]), AT_ONCE):
            part = ids[at][first : first + AT_ONCE]
            part = part[sieve[part.astype(np.uint16)]]
            places = np.minimum(np.searchsorted(sought, part), len(sought) - 1)
            np.add.at(found, places[sought[places] == part], 1)
        shares[at] = np.mean((later > 0) & (found[own] == later + 1))  # one that repeats in a put is padding
    rows = np.array([len(each) for each in ids])
    larger_side = np.maximum(np.cumsum(rows), rows.sum() - np.cumsum(rows))  # so a few ghosts are no attempt
    ends = np.flatnonzero((shares > 0.5) & (2 * np.cumsum(shares * rows) > larger_side))
    return int(ends[-1]) + 1 if len(ends) else 0
