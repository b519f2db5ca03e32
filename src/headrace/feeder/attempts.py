"""Tells a step that was done again from one with several boxes, where rows are matched by id.

A simulation that goes back to just before its last put repeats that step's number, so its rank sees no
rewind. But a particle lies in one box, so puts whose ids mostly come again in the step are an attempt that
was thrown away. A few ids of each put are sought, which takes one pass over the rest.
"""

from collections.abc import Sequence

import numpy as np

from headrace.core.columns import Array

PROBES = 16  # of each put
SIEVE, AT_ONCE = 1 << 16, 1 << 18


def thrown_away(ids: Sequence[Array]) -> int:
    """How many of a step's first puts were. Each has a row or more, and all have one dtype."""
    ids = [each.view(f"u{each.itemsize}") for each in ids]
    probes = [each[:: -(-len(each) // PROBES)] for each in ids]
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
