"""One era's part of a reservoir (reservoir.py), and how samples are drawn from it."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from random import Random
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from headrace.core.sharded import ShardedDict
from headrace.core.stored.eras import Steps, spanning
from headrace.core.untracking import untrack
from headrace.stager.samples.blocks import BlockPool, Draw, StoredBlock, fits
from headrace.stager.samples.replay_weights import Floats, Loads, Weigh
from headrace.stager.samples.sizes import FEW, SizeMix, size_class

MORE_SPARES = 76  # places that are tried if most have samples of another shape than the batch's


class Stratum(BlockPool):
    """The blocks of one era. Their `seen` samples, laid end to end, make a circle to draw from."""

    def __init__(self) -> None:
        super().__init__(0, lambda block: block.luck)
        self._place = ShardedDict()
        self.counts = array("q")  # of seen samples, in the order of `blocks`
        self.ranks = array("H")  # likewise. Sixteen bits are sorted in linear time.
        self._births, self._weights = array("d"), array("d")  # likewise
        self._worths, self._loads = array("d"), array("d")  # likewise
        self.block_steps = array("d")  # likewise
        self.is_inherited = False  # some block has come from elsewhere
        self._is_uneven = False  # in worth
        self.left_out = 0  # of the era's samples, for which none here stands: see past/outdated.py
        self.first_uses = 0.0  # of samples on this stager, whether they are still here or not
        self.is_weighted, self.mean_weight = False, 1.0
        self._tells_weights = False  # in the chances
        self.samples = 0  # the counts' sum
        # About how many of the era's samples this is a draw from, if each stager had as many as this one.
        self.stands_for = 0.0
        self.steps: Steps | None = None  # of the blocks that have come
        self.rounding: float | None = None  # uniform, once it is closed: it may be due a fraction of a block
        self.sizes = SizeMix()

    @property
    def is_few(self) -> bool:
        """It holds a few single samples, and has had some of unlike sizes."""
        return self.samples == len(self.blocks) <= FEW and len(self.sizes.had) > 1 and all(self.counts)

    def add(self, block: StoredBlock) -> None:
        super().add(block)
        block.hide_from_the_collector()
        self.counts.append(sum(hi - lo for lo, hi in block.seen))
        self.ranks.append(block.span.put.rank % (1 << 16))
        self._births.append(block.born)
        self._weights.append(1.0)
        self._worths.append(block.worth or 1.0)
        self._loads.append(block.load)
        self.block_steps.append(block.span.put.step)
        self.is_inherited |= block.worth > 0
        self._is_uneven |= self._worths[-1] != self._worths[0]
        self.samples += self.counts[-1]
        self._note_had(block, self.counts[-1])
        self.steps = spanning(self.steps, (block.span.put.step, block.span.put.step))

    def note_seen(self, block: StoredBlock, lo: int, hi: int) -> None:
        if block not in self:  # what was seen of it before has been let go
            block.seen = []
            self.add(block)
        self.counts[self._place[id(block)]] += hi - lo
        self.samples += hi - lo
        self._note_had(block, hi - lo)
        if block.seen and block.seen[-1][1] == lo:
            lo = block.seen.pop()[0]
        block.seen.append((lo, hi))
        untrack(block.seen[-1])

    def _note_had(self, block: StoredBlock, samples: int) -> None:
        self.sizes.had[size_class(block)] += samples

    def _columns(self) -> list["array[Any]"]:
        own = self.counts, self.ranks, self._births, self._weights, self._worths, self._loads
        return [*super()._columns(), *own, self.block_steps]

    def remove(self, block: StoredBlock) -> None:
        place = self._place[id(block)]
        self.samples -= self.counts[place]
        self._write_back(block, place)
        super().remove(block)

    def _write_back(self, block: StoredBlock, place: int) -> None:
        """A merge changes only the arrays, and the block may come back. A stager's own keeps no worth."""
        block.worth = self._worths[place] if block.worth else 0.0

    def merge(self, other: Self) -> None:
        self.absorb(other)
        self.samples += other.samples
        self.stands_for += other.stands_for
        self.left_out += other.left_out
        self.first_uses += other.first_uses
        self.is_inherited |= other.is_inherited
        self._is_uneven = bool(self.blocks) and bool(np.ptp(np.frombuffer(self._worths)))
        self.steps = spanning(self.steps, other.steps if other.blocks else None)
        self.sizes.had += other.sizes.had

    def worths(self) -> Floats:
        """Of each block's samples, beside the others here."""
        return np.array(self._worths)

    def chance_of(self, block: StoredBlock) -> float:
        """For its label. What its worth makes up for already is no part of it."""
        return Draw(block, 0, 0, False).chance

    @property
    def mean_worth(self) -> float:
        return float(np.dot(self.worths(), self.counts)) / self.samples if self.samples else 1.0

    def even_out(self) -> None:
        """Makes the mean worth 1. Those of two eras cannot be compared."""
        mean = self.mean_worth
        if self.is_inherited:
            self._worths = array("d", (np.frombuffer(self._worths) / mean).tobytes())

    def reweigh(self, weigh: Weigh | None, has_lost: bool, loads: Loads) -> None:
        earlier = np.array(self._loads if self.is_inherited else ())
        had_lost = bool(earlier.max(initial=1.0) > 1)
        self._tells_weights = has_lost or had_lost
        self.is_weighted, self.mean_weight = weigh is not None or had_lost, 1.0
        if self.is_weighted and self.samples:
            weights = weigh(np.array(self._births)) if weigh else np.ones(len(self.blocks))
            if self.is_inherited:
                weights = np.where(earlier > 0, loads.weights(earlier), weights)
            self._weights = array("d", weights.tobytes())
            self.mean_weight = float(np.average(weights, weights=np.multiply(self.counts, self._worths)))

    def _odds(self, part: slice) -> Floats:
        weights = np.frombuffer(self._weights)[part] if self.is_weighted else 1.0
        return np.frombuffer(self._worths)[part] * weights

    def draw(
        self, wanted: int, each: int, most_weighed: int, schemas: dict[str, bytes] | None, random: Random
    ) -> list[Draw]:
        """Each sample has the same chance. The circle is in order of rank, so each batch has the whole mix.

        With weights, each block lends the circle only a part of its samples, from a random one on.
        """
        if self.is_few:
            return self._draw_few(wanted, schemas, random)
        stride = -(-len(self.blocks) // max(most_weighed, 2 * wanted))
        first = random.randrange(stride)
        ranks = np.frombuffer(self.ranks, np.uint16)[first::stride]
        order = ranks.argsort(kind="stable")
        counts = np.frombuffer(self.counts, np.int64)[first::stride][order]
        sums, shift = counts.cumsum(), 0
        if self.is_weighted or self._is_uneven:
            weights = self._odds(slice(first, None, stride))[order]
            lent = (_parts(counts, weights, wanted).cumsum() + random.random()).astype(np.int64)
            if lent[-1] >= wanted:
                sums, shift = lent, random.getrandbits(62)
        tells_weights, draws = shift and self._tells_weights and self.is_weighted, []
        circle = Circle(self.blocks, first + order * stride, ranks[order], sums, shift)
        for index, lo, hi in circle.runs(wanted, each, random):
            if fits(block := self.blocks[index], schemas):
                weight = self._weights[index] if tells_weights else 1.0
                draws.append(Draw(block, lo, min(hi, lo + wanted), False, replay_weight=weight))
                if (wanted := wanted - (hi - lo)) <= 0:
                    break
        return draws

    def _draw_few(self, wanted: int, schemas: dict[str, bytes] | None, random: Random) -> list[Draw]:
        weights, draws = self._weights if self.is_weighted else [1.0] * len(self.blocks), []
        for at in self.sizes.picks(self.blocks, self._odds(slice(None)).tolist(), random):
            if fits(block := self.blocks[at], schemas):
                weight = weights[at] if self._tells_weights else 1.0
                draws.append(Draw(block, *_run_from(block.seen, 1), False, replay_weight=weight))
            if len(draws) >= wanted:
                break
        return draws[:wanted]


class Circle(NamedTuple):
    """The samples that some blocks lend, laid end to end."""

    blocks: Sequence[StoredBlock]
    order: NDArray[np.intp]  # their indices
    regions: NDArray[Any]  # a rising number for each, such as its rank
    sums: NDArray[np.int64]  # where each ends
    shift: int  # says at which of its samples each begins

    def runs(self, wanted: int, each: int, random: Random) -> Iterator[tuple[int, int, int]]:
        """Cuts it into arcs of `each` samples, and gives their runs: a block's index, a start and an end.

        First come enough arcs for `wanted`, in random order, and then some spares. They are evenly spaced, so
        that each region has its share. That could meet every rank at the same step, or every step at the same
        box. So each *cell*, which is what a region has of one spacing, is first turned by its own luck.
        """
        ends, regions, turns = self.sums.data, self.regions.data, dict[int, int]()
        total = ends[-1]
        turn, arcs = random.randrange(total), range(0, total, each)
        needed = min(len(arcs), -(-wanted // each))
        spaced, spacing = [arcs[number * len(arcs) // needed] for number in range(needed)], total // needed
        random.shuffle(spaced)
        for at in _then_spares(spaced, arcs, random):
            stop = min(at + each, total)
            while at < stop:
                point = (at + turn) % total
                region, start = regions[bisect_right(ends, point)], point - point % spacing
                first, last = bisect_left(regions, region), bisect_right(regions, region) - 1
                start, end = max(start, ends[first - 1] if first else 0), min(start + spacing, ends[last])
                point = start + (point + turns.setdefault(start, random.getrandbits(62))) % (end - start)
                place = bisect_right(ends, point)
                seen = self.blocks[index := int(self.order[place])].seen
                before_end = (ends[place] - point - 1 + self.shift) % sum(hi - lo for lo, hi in seen) + 1
                lo, hi = _run_from(seen, before_end)
                count = min(hi - lo, min(end, ends[place]) - point, end - (at + turn) % total, stop - at)
                at += count
                yield index, lo, lo + count


def _parts(counts: NDArray[np.int64], weights: Floats, wanted: int) -> Floats:
    """In proportion to the weights, as far as that leaves enough samples to choose from."""
    parts = counts * weights
    scale = max(1 / weights.max(), 2 * wanted / parts.sum())
    lent: Floats = np.minimum(scale * parts, counts * (1 - 1e-6))  # no rounding may lend more than there is
    return lent


def _then_spares(first: list[int], arcs: range, random: Random) -> Iterator[int]:
    yield from first
    taken, spares = set(first), min(len(arcs), 3 * len(first) + MORE_SPARES)
    yield from (at for at in random.sample(arcs, spares) if at not in taken)


def merged(strata: list[Stratum]) -> Stratum:
    largest = max(strata, key=lambda stratum: len(stratum.blocks), default=None) or Stratum()
    for each in strata if len(strata) > 1 else ():
        each.even_out()
    for other in strata:
        if other is not largest:
            largest.merge(other)
    return largest


def _run_from(ranges: list[tuple[int, int]], before_end: int) -> tuple[int, int]:
    """From the sample that is this far before the end of them all, to the end of its own range."""
    for lo, hi in reversed(ranges):
        if before_end <= hi - lo:
            break
        before_end -= hi - lo
    return hi - before_end, hi
