"""Cuts lots at both ends of every claim, into *pieces*: ranges of tickets that no claim covers in part.

Any question about tickets is then one about pieces, and is answered for all lots at once with arithmetic on
whole columns. The cost follows the number of claims, not of samples.
"""

import numpy as np

from headrace.ledger.claims import Claims, Column


class Pieces:
    def __init__(self, claims: Claims) -> None:
        # The lots' tickets are laid end to end on one line.
        bases = np.cumsum([0, *(lot.count for lot in claims.lots)], dtype=np.int64)
        base = bases[claims.lot]
        starts, ends = base + claims.lo, base + claims.hi
        edges = np.concatenate([bases, starts, ends])
        edges.sort()
        edges = edges[changes(edges)]
        self._first, self._end = np.searchsorted(edges, starts), np.searchsorted(edges, ends)  # by claim
        self._lots = len(claims.lots)
        self.lot: Column = np.searchsorted(bases, edges[:-1], "right") - 1
        self.lo: Column = edges[:-1] - bases[self.lot]
        self.size: Column = np.diff(edges)

    def __len__(self) -> int:
        return len(self.size)

    def depth(self, chosen: Column) -> Column:
        """For each piece, how many of the chosen claims cover it."""
        opened = np.bincount(self._first[chosen], minlength=len(self) + 1)
        return np.cumsum(opened - np.bincount(self._end[chosen], minlength=len(self) + 1))[:-1]

    def touching(self, pieces: Column) -> Column:
        """For each claim, whether it covers any of the flagged pieces."""
        before = np.concatenate([[0], np.cumsum(pieces)])
        touches: Column = before[self._end] > before[self._first]
        return touches

    def first_cover(self, claims: Column) -> Column:
        """For each piece, the place in `claims` of the first that covers it, or else len(claims)."""
        first, lengths = self._first[claims], self._end[claims] - self._first[claims]
        places = np.repeat(np.arange(len(claims)), lengths)
        covered = np.arange(len(places)) + (first - np.cumsum(lengths) + lengths)[places]
        found = np.full(len(self), len(claims))
        np.minimum.at(found, covered, places)
        return found

    def samples_by_lot(self, pieces: Column) -> Column:
        return np.bincount(self.lot[pieces], self.size[pieces], self._lots).astype(np.int64)

    def runs(self, *labels: Column) -> tuple[Column, Column]:
        """Joins a lot's neighbours that agree in all labels. Gives each run's first piece, and its size."""
        starts = np.flatnonzero(np.logical_or.reduce([changes(column) for column in (self.lot, *labels)]))
        return starts, np.add.reduceat(self.size, starts)


def changes(column: Column) -> Column:
    """Whether each value differs from the one before."""
    differs = np.ones(len(column), bool)
    np.not_equal(column[1:], column[:-1], out=differs[1:])
    return differs
