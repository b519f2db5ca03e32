"""Keeps the mix of sizes true where a buffer has room for only a few samples.

Among thousands of blocks, chance does that by itself. Among ten, a large one is the likeliest not to fit. So
a reservoir would replay too few of them, and none for minutes (`SizeMix`), and a full buffer would drop too
many (`Overflows`). Both go by *size classes*, within which samples differ by less than twice.
See journal/huge-samples.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from random import Random

from headrace.stager.samples.blocks import BlockPool, StoredBlock

FEW = 64  # blocks
LAST_IS_WORTH = 3  # times another sample of its class: without it, a stager cannot match the others' rounds
LEAVES_ROOM = 2 / 3  # of a reservoir: beside a larger sample, it cannot hold one of each class
REMEMBERED = 2048  # arrivals


def size_class(block: StoredBlock) -> int:
    return (len(block.columns.data) // block.columns.count).bit_length()


class SizeMix:
    """Holds and draws each class of one era's samples in proportion to how many of it the era has had."""

    def __init__(self) -> None:
        self.had: Counter[int] = Counter()
        self._roundings: dict[int, float] = {}  # uniform: a class may be due a fraction of a sample
        self._largest, self._worth = 0, LAST_IS_WORTH

    def least_needed(self, blocks: list[StoredBlock], capacity: float, random: Random) -> StoredBlock:
        """The unluckiest of the class that has kept the largest share."""
        held = Counter(map(size_class, blocks))
        for each in held:
            self._roundings.setdefault(each, random.random())
        self._largest = max(self._largest, *(block.nbytes for block in blocks))
        self._worth = LAST_IS_WORTH if self._largest <= LEAVES_ROOM * capacity else 1

        def kept_share(each: int) -> float:
            kept = (held[each] - self._roundings[each]) / (self._worth if held[each] == 1 else 1)
            return kept / max(1, self.had[each])

        most = max(held, key=kept_share)
        return max((block for block in blocks if size_class(block) == most), key=lambda block: block.luck)

    def odds(self, blocks: list[StoredBlock]) -> list[float]:
        """For each, such that a pick has the era's mix."""
        held = Counter(map(size_class, blocks))
        # A rare class is here only by luck, and that has weighted it already.
        usual = [each for each in held if self._worth * self.had[each] * len(blocks) >= self.had.total()]
        rare = len(blocks) - sum(held[each] for each in usual)
        scale = (self._worth * len(blocks) - rare) / max(1, sum(self.had[each] for each in usual))
        by_class = {each: scale * self.had[each] / held[each] for each in usual}
        return [by_class.get(size_class(block), 1.0) for block in blocks]

    def picks(self, blocks: list[StoredBlock], weights: Sequence[float], random: Random) -> Iterator[int]:
        """The blocks' places, in a random order whose first has the era's mix."""
        odds = {at: weights[at] * own for at, own in enumerate(self.odds(blocks))}
        while odds:
            yield (at := random.choices(list(odds), list(odds.values()))[0])
            del odds[at]


class Overflows:
    """Makes overflows cost each class the same share of its samples, among those of one weight in the policy.

    Blocks still go in order of priority, so that the survivors' chances are known. But once the rest fit, the
    next goes too if its class has lost too little, for as long as the largest would find no room.
    """

    def __init__(self, pool: BlockPool) -> None:
        self._pool, self._largest = pool, 0
        self._come: defaultdict[float, Counter[int]] = defaultdict(Counter)  # by weight, and then by class
        self._lost: defaultdict[float, Counter[int]] = defaultdict(Counter)

    def note_arrival(self, block: StoredBlock) -> None:
        come, lost = self._come[block.weight], self._lost[block.weight]
        come[size_class(block)] += 1
        self._largest = max(self._largest, block.nbytes if block.columns.count == 1 else 0)
        if come.total() > REMEMBERED:
            self._largest //= 2
            for each in come:
                come[each], lost[each] = come[each] // 2, lost[each] // 2

    def victims(self) -> Iterator[StoredBlock]:
        """The blocks that must go, each to be removed before the next is named. One always fits."""
        pool = self._pool
        while len(pool.blocks) > 1 and (pool.nbytes > pool.capacity or self._owes()):
            worst = pool.worst()
            self._lost[worst.weight][size_class(worst)] += 1
            yield worst

    def _owes(self) -> bool:
        pool = self._pool
        if self._largest <= max(pool.capacity - pool.nbytes, pool.capacity / FEW):
            return False
        worst = pool.worst()
        come, lost, own = self._come[worst.weight], self._lost[worst.weight], size_class(worst)
        return (lost[own] + 0.5) * come.total() < lost.total() * come[own]
