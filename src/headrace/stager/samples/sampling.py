"""The replay buffer's two random choices: which blocks to draw from next, and which to drop.

*Drawing* picks blocks so that any run of picks has the buffer's own mix of kinds, ranks and ages. A block's
samples travel together, so independent picks would mix worse than a shuffle of samples. Here blocks lie in
rows, by kind and band of ranks, each row in order of arrival. The picks follow a sequence that covers a
square evenly: one coordinate chooses the row, by its size, and the other the place in it. The sequence starts
at random, so every block has the same chance. Random picks alone leave a few blocks waiting many times the
mean, so `DrawOrder` picks among the blocks that are overdue, while there are any. While a backlog grows, they
go last instead, or training would fall ever further behind the simulation (keeper/flow/horizon.py). Most of a
backlog may never be drawn, so of two picks it is then the one whose put has had the smaller share.

*Thinning* drops blocks by priority sampling, so that each survivor's chance of having been kept is known. A
block that has come this far with chance c draws a priority uniformly from 0 to c / w, where w is its weight
in the drop policy. A thinning drops every block whose priority is at or above some threshold t, so a block
that survives now has the chance min(c, w t). Blocks that were thinned hard at their rank hold low priorities
and go last, which evens the chances out. A sum over the samples that are used, each divided by its chance, is
then an unbiased estimate of the sum over all that were offered.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, deque
from collections.abc import Callable, Hashable
from heapq import heappop, heappush
from itertools import accumulate, count
from math import inf
from random import Random
from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from headrace.core.samples import PutId

KINDS, BAND_BITS = 4, 6  # further kinds share rows, and bands widen to cover the highest rank
STRIDES = 0.6180339887498949, 0.4142135623730951  # no small whole numbers relate them
BLUR = 16  # places. Removals shift the rest, and a sharp sequence would then favour some in a small buffer.
MOST_GAPS = 1 / 8  # of a row, before it is closed up

Block = TypeVar("Block", bound=Hashable)
MOST_REMEMBERED = 4096  # thresholds, each higher than the one before


class Strata(Generic[Block]):
    def __init__(self, random: Random) -> None:
        self._random = random
        self._across, self._along = random.random(), random.random()
        self._kinds: dict[str, int] = {}
        self._shift = 0  # from a rank to its band
        self._places: dict[Block, tuple[PutId, int]] = {}  # in order of arrival
        self._rows: list[list[Block | None]] = []
        self._sizes: list[int] = []  # without gaps

    def __len__(self) -> int:
        return len(self._places)

    def __contains__(self, block: Block) -> bool:
        return block in self._places

    def add(self, block: Block, put: PutId) -> None:
        if (shift := put.rank.bit_length() - BAND_BITS) > self._shift:
            self._shift, self._rows, self._sizes = shift, [], []
            for other, (its_put, _) in list(self._places.items()):
                self.add(other, its_put)
        number = self._row_of(put)
        while len(self._rows) <= number:
            self._rows.append([])
            self._sizes.append(0)
        self._sizes[number] += 1
        self._places[block] = put, len(row := self._rows[number])
        row.append(block)

    def remove(self, block: Block) -> None:
        put, place = self._places.pop(block)
        number = self._row_of(put)
        row = self._rows[number]
        row[place] = None
        self._sizes[number] -= 1
        if self._sizes[number] < (1 - MOST_GAPS) * len(row):
            row[:] = others = [other for other in row if other is not None]
            for place, other in enumerate(others):
                self._places[other] = self._places[other][0], place

    def pick(self) -> Block:
        """The next block, which stays here until it is removed. There must be at least one."""
        ends = list(accumulate(self._sizes))
        self._across = (self._across + STRIDES[0]) % 1
        row = self._rows[bisect_right(ends, self._near(self._across, ends[-1]))]
        while True:
            self._along = (self._along + STRIDES[1]) % 1
            if (block := row[self._near(self._along, len(row))]) is not None:
                return block

    def _near(self, point: float, places: int) -> int:
        return int(point * places + self._random.random() * min(BLUR, places)) % places

    def _row_of(self, put: PutId) -> int:
        kind = self._kinds.setdefault(put.kind, len(self._kinds) % KINDS)
        return (kind << BAND_BITS) + (abs(put.rank) >> self._shift)


class DrawOrder(Generic[Block]):
    """The blocks that wait to be drawn from."""

    def __init__(self, random: Random, taken_share: Callable[[Block], float]) -> None:
        self._recent: Strata[Block] = Strata(random)
        self._overdue: Strata[Block] = Strata(random)
        self._overdue_before, self._overdue_last = -inf, False
        # The heap holds serial numbers, since an entry that outlives its block must not keep that in memory.
        self._by_age: list[tuple[float, int]] = []
        self._serials: dict[Block, int] = {}
        self._blocks: dict[int, tuple[Block, PutId, float]] = {}
        self._counter = count()
        self._taken_share = taken_share

    @property
    def recent(self) -> list[Block]:
        return [block for block, _, _ in self._blocks.values()]

    @property
    def has_only_postponed(self) -> bool:
        return self._overdue_last and not self._recent

    def is_overdue(self, born: float) -> bool:
        return born < self._overdue_before

    def add(self, block: Block, put: PutId, born: float) -> None:
        if self.is_overdue(born):
            return self._overdue.add(block, put)
        self._recent.add(block, put)
        self._serials[block] = serial = next(self._counter)
        self._blocks[serial] = block, put, born
        heappush(self._by_age, (born, serial))
        if len(self._by_age) > 2 * len(self._blocks) + 64:
            self._by_age = sorted((born, serial) for serial, (_, _, born) in self._blocks.items())

    def discard(self, block: Block) -> None:
        if block in self._serials:
            self._recent.remove(block)
            del self._blocks[self._serials.pop(block)]
        elif block in self._overdue:
            self._overdue.remove(block)

    def take(self) -> Block:
        """The next block to draw from. There must be at least one."""
        first, second = (self._recent, self._overdue) if self._overdue_last else (self._overdue, self._recent)
        block = (strata := first or second).pick()
        if self._overdue_last:
            block = min(block, strata.pick(), key=self._taken_share)
        self.discard(block)
        return block

    def set_overdue(self, born_before: float, last: bool) -> None:
        """Blocks that were born before this time are overdue."""
        self._overdue_before, self._overdue_last = born_before, last
        while self._by_age and self._by_age[0][0] < born_before:
            if waiting := self._blocks.get(heappop(self._by_age)[1]):
                block, put, _ = waiting
                self.discard(block)
                self._overdue.add(block, put)


class DrawnShares:
    """For each put with unseen blocks here: how much of what has come of it has been drawn."""

    def __init__(self) -> None:
        self._come: Counter[PutId] = Counter()
        self._waiting: Counter[PutId] = Counter()

    def note_arrival(self, put: PutId, samples: int) -> None:
        self._come[put] += samples

    def note_waiting(self, put: PutId, more: int) -> None:
        if (waiting := self._waiting.get(put, 0) + more) > 0:
            self._waiting[put] = waiting
        else:
            self._waiting.pop(put, None)
            self._come.pop(put, None)

    def taken(self, put: PutId) -> float:
        return 1 - self._waiting[put] / max(self._come[put], self._waiting[put])


class Thresholds:
    """The thinnings so far. A block looks its chance up here, so that no thinning must visit every block."""

    def __init__(self) -> None:
        self.count = 0
        self._rising: deque[tuple[int, float]] = deque(maxlen=MOST_REMEMBERED)

    def add(self, threshold: float) -> None:
        while self._rising and self._rising[-1][1] >= threshold:
            self._rising.pop()
        self._rising.append((self.count, threshold))
        self.count += 1

    def lowest_since(self, count: int) -> float:
        """The lowest of the thresholds that were added after the first `count`."""
        return self._rising[bisect_left(self._rising, (count, 0.0))][1] if count < self.count else inf

    def lowest_since_each(self, counts: NDArray[np.int64]) -> NDArray[np.float64]:
        numbers, thresholds = np.array([*self._rising, (self.count, inf)]).T
        lowest: NDArray[np.float64] = thresholds[np.searchsorted(numbers, counts)]
        return lowest


class Sieve:
    """Lets the same share of each stretch of samples through, as nearly as whole samples allow.

    It is for a share so small that to keep or drop whole blocks by chance would leave next to nothing of most
    steps, and far too much of a few. Each sample's chance is still exactly that share.
    """

    def __init__(self, share: float, random: Random, phase: float | None = None) -> None:
        """The `phase` must be uniform from 0 to 1. It decides which way the count is rounded."""
        self.share, self._random = share, random
        self._owed = random.random() if phase is None else phase

    def split(self, lo: int, hi: int) -> tuple[list[tuple[int, int]], list[tuple[int, int]]]:
        """The ranges that pass, and the others. The first are one run, which may wrap round."""
        count, self._owed = divmod(self._owed + self.share * (hi - lo), 1)
        start = self._random.randrange(lo, hi) if count else lo
        stop = start + int(count)
        wrapped = lo + max(0, stop - hi)
        through, caught = [(lo, wrapped), (start, min(stop, hi))], [(wrapped, start), (stop, hi)]
        return [(a, b) for a, b in through if a < b], [(a, b) for a, b in caught if a < b]


def rounded(random: Random, number: float) -> int:
    """Up or down, at the odds that keep its mean."""
    return int(number + random.random() if number % 1 else number)


def threshold_for(amount: float, sizes: NDArray[np.float64], bounds: NDArray[np.float64]) -> float:
    """The threshold that is expected to leave `amount` of blocks whose priorities are uniform below `bounds`.

    It does not look at the priorities. Dropping the worst until the rest fit would count against large
    blocks, which are the likeliest to be the one that does not fit.
    """
    order = np.argsort(bounds)
    sizes, bounds = sizes[order], bounds[order]
    # With the threshold at each bound in turn: blocks up to that one stay, and each later one may.
    later = np.cumsum((sizes / bounds)[::-1])[::-1] - sizes / bounds
    return float(np.interp(amount, np.append(0, sizes.cumsum() + bounds * later), np.append(0, bounds)))
