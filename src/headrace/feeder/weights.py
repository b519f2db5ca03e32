"""Which tile or row each priority of a weighted put stands for. ring/weights.py has the rule."""

from bisect import bisect_right
from itertools import accumulate

import numpy as np
from msgspec.structs import replace

from headrace.core.columns import Bytes, Indices
from headrace.core.extents import aligned
from headrace.core.samples import Permutation, PutId
from headrace.ring.declaration import Cut
from headrace.ring.weights import kept_by_class


class PutWeights:
    """The classes at the end of a put's chunk. Raises ValueError if they make no sense."""

    def __init__(self, cut: Cut, put: PutId, data: Bytes) -> None:
        self.put, most = put, cut.max_weight.bit_length()
        self.classes = data[max(0, len(data) - aligned(put.count)) :][: put.count]
        if cut.domain:  # its box may leave the ring before its samples are drawn
            self.classes = self.classes.copy()
        self.counts: list[int] = np.bincount(self.classes, minlength=most).tolist()
        if len(self.classes) != put.count or len(self.counts) > most:
            raise ValueError("its weights make no sense")


class WeightedOrder:
    """Stands in for the put's `Permutation`, for the samples that are kept at one share."""

    def __init__(self, seed: int, weights: PutWeights, share: float, gate: float) -> None:
        self._seed, self._weights = seed, weights
        self._kept = kept_by_class(weights.counts, share, gate, Permutation(seed, weights.put).dither)
        self._ends = list(accumulate(reversed(self._kept)))
        self.kept = self._ends[-1]
        self._indices: Indices | None = None

    def class_at(self, priority: int) -> tuple[int, int]:
        """Its weight, and the priority at which the next class begins."""
        place = bisect_right(self._ends, priority)
        return 1 << (len(self._ends) - 1 - place), self._ends[place]

    def indices(self, lo: int, hi: int) -> Indices:
        """Each class has a permutation of its own. One of the whole put would favour a class's outliers."""
        if self._indices is None:
            weights, winners = self._weights, []
            for number, kept in enumerate(self._kept):
                if kept:
                    draw = Permutation(self._seed, replace(weights.put, count=weights.counts[number]))
                    winners.append(np.flatnonzero(weights.classes == number)[draw.indices(0, kept)])
            self._indices = np.concatenate(winners[::-1])
        return self._indices[lo:hi]
