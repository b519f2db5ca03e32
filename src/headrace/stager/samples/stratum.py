"""One era's part of a reservoir (reservoir.py), and how samples are drawn from it."""

from array import array
from bisect import bisect_right
from collections.abc import Collection, Iterator
from random import Random
from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.eras import Steps, spanning
from headrace.stager.samples.blocks import BlockPool, Draw, StoredBlock, fits
from headrace.stager.samples.replay_weights import Floats, Loads, Weigh
from headrace.stager.samples.sizes import FEW, SizeMix, size_class

MORE_SPARES = 64  # places that are tried if most have samples of another shape than the batch's


class Stratum(BlockPool):
    """The blocks of one era. Their `seen` samples, laid end to end, make a circle to draw from."""

    def __init__(self) -> None:
        super().__init__(0, lambda block: block.luck)
        self._counts = array("q")  # of seen samples, in the order of `blocks`
        self._ranks = array("H")  # likewise. Sixteen bits are sorted in linear time.
        self._births, self._weights = array("d"), array("d")  # likewise
        self._worths, self._loads = array("d"), array("d")  # likewise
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
        return self.samples == len(self.blocks) <= FEW and len(self.sizes.had) > 1 and all(self._counts)

    def add(self, block: StoredBlock) -> None:
        super().add(block)
        self._counts.append(sum(hi - lo for lo, hi in block.seen))
        self._ranks.append(block.span.put.rank % (1 << 16))
        self._births.append(block.born)
        self._weights.append(1.0)
        self._worths.append(block.worth or 1.0)
        self._loads.append(block.load)
        self.is_inherited |= block.worth > 0
        self._is_uneven |= self._worths[-1] != self._worths[0]
        self.samples += self._counts[-1]
        self.sizes.had[size_class(block)] += self._counts[-1]
        self.steps = spanning(self.steps, (block.span.put.step, block.span.put.step))

    def note_seen(self, block: StoredBlock, lo: int, hi: int) -> None:
        if block not in self:  # what was seen of it before has been let go
            block.seen = []
            self.add(block)
        self._counts[self._place[block.luck]] += hi - lo
        self.samples += hi - lo
        self.sizes.had[size_class(block)] += hi - lo
        if block.seen and block.seen[-1][1] == lo:
            lo = block.seen.pop()[0]
        block.seen.append((lo, hi))

    def remove(self, block: StoredBlock) -> None:
        self.samples -= self._counts[self._place[block.luck]]
        columns: list[array[Any]] = [self._counts, self._ranks, self._births, self._weights]
        for column in *columns, self._worths, self._loads:
            column[self._place[block.luck]] = column[-1]
            column.pop()
        super().remove(block)

    @property
    def mean_worth(self) -> float:
        return float(np.dot(self._worths, self._counts)) / self.samples if self.samples else 1.0

    def even_out(self) -> None:
        """Makes the mean worth 1. Those of two eras cannot be compared."""
        mean = self.mean_worth
        for at, block in enumerate(self.blocks if self.is_inherited else ()):
            block.worth = self._worths[at] = self._worths[at] / mean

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
            self.mean_weight = float(np.average(weights, weights=np.multiply(self._counts, self._worths)))

    def _odds(self) -> Floats:
        return np.frombuffer(self._worths) * (np.frombuffer(self._weights) if self.is_weighted else 1.0)

    def draw(
        self, wanted: int, each: int, most_weighed: int, schemas: dict[str, bytes] | None, random: Random
    ) -> list[Draw]:
        """Cut the circle into arcs of `each` samples and take some, so that each sample has the same chance.

        The circle is in order of rank, and the arcs are evenly spaced, so that each batch has the whole mix.
        With weights, each block lends the circle only a part of its samples, from a random one on.
        """
        if self.is_few:
            return self._draw_few(wanted, schemas, random)
        stride = -(-len(self.blocks) // max(most_weighed, 2 * wanted))
        first = random.randrange(stride)
        order = np.frombuffer(self._ranks, np.uint16)[first::stride].argsort(kind="stable")
        counts = np.frombuffer(self._counts, np.int64)[first::stride][order]
        sums, shift = counts.cumsum(), 0
        if self.is_weighted or self._is_uneven:
            weights = self._odds()[first::stride][order]
            lent = (_parts(counts, weights, wanted).cumsum() + random.random()).astype(np.int64)
            if lent[-1] >= wanted:
                sums, shift = lent, random.getrandbits(62)
        ends = sums.data
        total = ends[-1]
        turn, arcs = random.randrange(total), range(0, total, each)
        needed = -(-wanted // each)
        spaced = [arcs[number * len(arcs) // needed] for number in range(needed)]
        spares = random.sample(arcs, min(len(arcs), 3 * max(needed, 4)))  # in case of misfits
        draws = []
        for at in _then_more(dict.fromkeys(spaced + spares), arcs, random):
            stop = min(at + each, total)
            while wanted and at < stop:
                point = (at + turn) % total
                place = bisect_right(ends, point)
                block = self.blocks[index := first + int(order[place]) * stride]
                lo, hi = _run_from(block.seen, (ends[place] - point - 1 + shift) % int(counts[place]) + 1)
                count = min(hi - lo, ends[place] - point, stop - at, wanted)
                at += count
                if fits(block, schemas):
                    weight = (
                        self._weights[index] if shift and self._tells_weights and self.is_weighted else 1.0
                    )
                    draws.append(Draw(block, lo, lo + count, False, replay_weight=weight))
                    wanted -= count
            if not wanted:
                break
        return draws

    def _draw_few(self, wanted: int, schemas: dict[str, bytes] | None, random: Random) -> list[Draw]:
        weights, draws = self._weights if self.is_weighted else [1.0] * len(self.blocks), []
        for at in self.sizes.picks(self.blocks, self._odds().tolist(), random):
            if fits(block := self.blocks[at], schemas):
                weight = weights[at] if self._tells_weights else 1.0
                draws.append(Draw(block, *_run_from(block.seen, 1), False, replay_weight=weight))
            if len(draws) >= wanted:
                break
        return draws[:wanted]


def _parts(counts: NDArray[np.int64], weights: Floats, wanted: int) -> Floats:
    """In proportion to the weights, as far as that leaves enough samples to choose from."""
    parts = counts * weights
    scale = max(1 / weights.max(), 2 * wanted / parts.sum())
    lent: Floats = np.minimum(scale * parts, counts * (1 - 1e-6))  # no rounding may lend more than there is
    return lent


def _then_more(first: Collection[int], arcs: range, random: Random) -> Iterator[int]:
    yield from first
    yield from (at for at in random.sample(arcs, min(len(arcs), MORE_SPARES)) if at not in first)


def merged(strata: list[Stratum]) -> Stratum:
    largest = max(strata, key=lambda stratum: len(stratum.blocks), default=None) or Stratum()
    for each in strata if len(strata) > 1 else ():
        each.even_out()
    for other in strata:
        if other is not largest:
            largest.stands_for += other.stands_for
            largest.left_out += other.left_out
            largest.first_uses += other.first_uses
            had = largest.sizes.had + other.sizes.had
            for block in other.blocks:
                largest.add(block)
            largest.sizes.had = had
    return largest


def _run_from(ranges: list[tuple[int, int]], before_end: int) -> tuple[int, int]:
    """From the sample that is this far before the end of them all, to the end of its own range."""
    for lo, hi in reversed(ranges):
        if before_end <= hi - lo:
            break
        before_end -= hi - lo
    return hi - before_end, hi
