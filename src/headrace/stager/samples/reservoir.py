"""A reservoir: a bounded, uniform draw from all samples of the run that were used, or all that were held out.

It has a *stratum* for each era (core/eras.py). A draw takes from the strata in proportion to the samples
that their eras had, however many of them are here. So it is uniform also when some eras come from a small
save, or from another stager. Room is shared in the same proportion, as far as there are samples to fill it.

The open era's stratum keeps the blocks with the lowest random keys, as they still arrive.

If some stretches of time have been thinned more than others, draws are weighted: see replay_weights.py.
"""

from array import array
from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Container, Iterator, Sequence
from dataclasses import replace
from itertools import accumulate
from random import Random
from typing import Any

import numpy as np
from numpy.typing import NDArray

from headrace.core.eras import Era, Steps, Use, place_of, spanning, stretches
from headrace.stager.samples.blocks import BlockPool, Draw, StoredBlock, fits
from headrace.stager.samples.replay_weights import Floats, Weigh
from headrace.stager.samples.shapes import ShapeIndex
from headrace.stager.samples.sizes import FEW, SizeMix, size_class

MOST_WEIGHED = 8192  # blocks that compete for one batch, which bounds the work
MORE_SPARES = 64  # places that are tried if most have samples of another shape than the batch's
MOST_TRIES = 32  # draws, to fill a batch with one shape
FAIR_SHARE = 0.25  # of an even share of an era. A stager that has had less of it asks others for theirs.
SMALL_ERA = 0.05  # of the run. That no sample of a smaller one is left may be chance, and is no loss.


class Stratum(BlockPool):
    """The blocks of one era. Their `seen` samples, laid end to end, make a circle to draw from."""

    def __init__(self) -> None:
        super().__init__(0, lambda block: block.luck)
        self._counts = array("q")  # of seen samples, in the order of `blocks`
        self._ranks = array("H")  # likewise. Sixteen bits are sorted in linear time.
        self._births, self._weights = array("d"), array("d")  # likewise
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
        for column in columns:
            column[self._place[block.luck]] = column[-1]
            column.pop()
        super().remove(block)

    def reweigh(self, weigh: Weigh | None, has_lost: bool) -> None:
        self._tells_weights = has_lost
        self.is_weighted, self.mean_weight = weigh is not None, 1.0
        if weigh and self.samples:
            weights = weigh(np.array(self._births))
            self._weights = array("d", weights.tobytes())
            self.mean_weight = float((weights * np.array(self._counts)).sum()) / self.samples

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
        if self.is_weighted:
            weights = np.frombuffer(self._weights, np.float64)[first::stride][order]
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
                    weight = self._weights[index] if shift and self._tells_weights else 1.0
                    draws.append(Draw(block, lo, lo + count, False, replay_weight=weight))
                    wanted -= count
            if not wanted:
                break
        return draws

    def _draw_few(self, wanted: int, schemas: dict[str, bytes] | None, random: Random) -> list[Draw]:
        weights, draws = self._weights if self.is_weighted else [1.0] * len(self.blocks), []
        for at in self.sizes.picks(self.blocks, weights, random):
            if fits(block := self.blocks[at], schemas):
                weight = weights[at] if self._tells_weights else 1.0
                draws.append(Draw(block, *_run_from(block.seen, 1), False, replay_weight=weight))
            if len(draws) >= wanted:
                break
        return draws[:wanted]


class Reservoir:
    def __init__(self, use: Use, capacity: float, random: Random) -> None:
        self.use, self.capacity, self._random = use, capacity, random
        self.eras: Sequence[Era] = (Era(),)
        self.strata = [Stratum()]  # one for each era
        self._consumers = 1
        self.nbytes = self.samples = 0  # the strata's sums
        self.shapes = ShapeIndex()
        self.is_refilling = False  # with the samples that a retrain took out: see undone.py
        self.is_loading = False  # closed eras' blocks still arrive, so they too are kept by their keys
        self._first_schemas: dict[str, bytes] = {}  # by kind
        self.latest_schemas: dict[str, bytes] = {}  # by kind, of those that `note_seen` brought
        self.reshaped_kinds: set[str] = set()  # they have had another too, as with a later job's larger tile

    def __contains__(self, block: StoredBlock) -> bool:
        return block in self.stratum(block.era)

    @property
    def blocks(self) -> list[StoredBlock]:
        return [block for stratum in self.strata for block in stratum.blocks]

    @property
    def has_several_kinds(self) -> bool:
        return len(self._first_schemas) > 1

    @property
    def nblocks(self) -> int:
        return sum(len(stratum.blocks) for stratum in self.strata)

    def reweigh(self, weigh: Weigh | None, has_lost: bool) -> None:
        """Until something is lost, the weights only make up for a backlog, and every chance stays 1."""
        for stratum in self.strata:
            stratum.reweigh(weigh, has_lost)

    def stratum(self, era: int) -> Stratum:
        return self.strata[place_of(self.eras, era)]

    def era_of(self, version: int) -> int:
        return next((era.number for era in reversed(self.eras) if era.first_version <= version), 0)

    def follow(self, eras: Sequence[Era], consumers: int) -> None:
        """Takes the leader's latest counts. It may have begun eras, and merged others."""
        before, self.eras, self._consumers = self.eras, eras, max(1, consumers)
        if [era.number for era in before] == [era.number for era in eras]:
            return
        parts: list[list[Stratum]] = [[] for _ in eras]
        for era, stratum in zip(before, self.strata, strict=True):
            parts[at := place_of(eras, era.number)].append(stratum)
            # A number that a fallen leader gave may be given again, so no block keeps one that has gone.
            for block in stratum.blocks if eras[at].number != era.number else ():
                block.era = eras[at].number
        self.strata = [_merged(each) for each in parts]

    def note_seen(self, block: StoredBlock, lo: int, hi: int, era: int) -> None:
        """These samples have just been used or held out. Call `shrink` afterwards."""
        stratum = self.stratum(era)
        if block not in stratum:
            if block in self:  # what an earlier era saw of it stays there, as a block apart
                self.remove(block)
                self.add(replace(block, unseen=[], luck=self._random.random()))
            self._count_in(block)
            self.latest_schemas[block.span.put.kind] = block.columns.schema
        block.era = self._known(era)
        stratum.note_seen(block, lo, hi)
        stratum.stands_for += (hi - lo) * self._consumers
        self.samples += hi - lo
        self.shapes.note(block, hi - lo)

    def add(self, block: StoredBlock) -> None:
        """A block of a closed era, with its `seen` ranges. Call `shrink` afterwards."""
        block.era = self._known(block.era)
        self.stratum(block.era).add(block)
        self._count_in(block)
        self.samples += (count := sum(hi - lo for lo, hi in block.seen))
        self.shapes.note(block, count)

    def _known(self, era: int) -> int:
        """A number that is in no use here now may be given to a later era, so no block may keep it."""
        return self.eras[place_of(self.eras, era)].number

    def _count_in(self, block: StoredBlock) -> None:
        self.nbytes += block.nbytes
        if not fits(block, self._first_schemas):
            self.reshaped_kinds.add(block.span.put.kind)

    def remove(self, block: StoredBlock) -> None:
        self.stratum(block.era).remove(block)
        self.nbytes -= block.nbytes
        self.samples -= sum(hi - lo for lo, hi in block.seen)
        self.shapes.forget(block)

    def shrink(self) -> None:
        """Lets blocks go, from the era that has kept the largest share, until the rest fit or one is left."""
        while self.nbytes > self.capacity:
            held = [at for at, stratum in enumerate(self.strata) if stratum.blocks]
            stratum = self.strata[max(held, key=self._kept_share)]
            if len(held) == len(stratum.blocks) == 1:
                return
            if stratum.is_few:
                self.remove(stratum.sizes.least_needed(stratum.blocks, self.capacity, self._random))
            else:
                is_open = stratum is self.strata[-1] or self.is_loading
                self.remove(stratum.worst() if is_open else self._random.choice(stratum.blocks))

    def _kept_share(self, at: int) -> float:
        stratum = self.strata[at]
        if stratum is self.strata[-1]:
            return stratum.worst().luck
        if stratum.rounding is None:
            stratum.rounding = self._random.random()
        samples = stratum.samples * (1 - stratum.rounding / len(stratum.blocks))
        return samples * self._consumers / self.weight(at)

    def weight(self, at: int) -> int:
        """The samples of the era at this index. The leader's count of held-out ones is a moment behind."""
        return max(self.eras[at].samples[self.use], self.strata[at].samples)

    def draw(self, wanted: int, parts: int, schemas: dict[str, bytes] | None) -> list[Draw]:
        """Up to `wanted` different samples, from about `parts` places, each of the run's as likely as any.

        They fit a batch with these schemas. With None, they need not fit each other.
        """
        draws: list[Draw] = []
        each = -(-wanted // parts)
        for at, count in self._share_out(min(wanted, self.samples), each).items():
            draws += self.strata[at].draw(count, each, MOST_WEIGHED * count // wanted, schemas, self._random)
        return draws

    def pick(self) -> Draw:
        """One sample, each of the run's as likely as any. There must be one."""
        return self.draw(1, 1, {})[0]

    def draw_shape(self, shape: tuple[str, bytes], wanted: int, parts: int) -> list[Draw]:
        """Up to `wanted` different samples of this kind and schema."""
        (kind, schema), draws = shape, list[Draw]()
        each, wanted = -(-wanted // parts), min(wanted, self.shapes.samples[shape])
        if not wanted:
            return []
        for _ in range(MOST_TRIES):
            taken = {draw.block for draw in draws}
            found = self.draw(parts * each, parts, {kind: schema})
            for draw in self._random.sample(found, len(found)):
                if draw.block.span.put.kind == kind and draw.block not in taken:
                    draws.append(replace(draw, hi=min(draw.hi, draw.lo + wanted)))
                    if (wanted := wanted - (draw.hi - draw.lo)) <= 0:
                        return draws
        return draws

    def _share_out(self, wanted: int, each: int) -> Counter[int]:
        """How many samples each stratum gives: `each` for every one of some evenly spaced points."""
        counts: Counter[int] = Counter()
        while wanted:
            able = [at for at, stratum in enumerate(self.strata) if stratum.samples > counts[at]]
            ends = list(accumulate(self.weight(at) * self.strata[at].mean_weight for at in able))
            points = -(-wanted // each)
            turn = self._random.random() if len(able) > 1 else 0.0
            for point in range(points):
                at = able[bisect_right(ends, (turn + point / points) % 1 * ends[-1], hi=len(ends) - 1)]
                count = min(each, wanted, self.strata[at].samples - counts[at])
                counts[at] += count
                wanted -= count
        return counts

    def thin_eras(self) -> list[Era]:
        """The closed eras of which it has not had a fair share."""
        closed = zip(self.eras[:-1], self.strata, strict=False)
        return [era for era, stratum in closed if stratum.stands_for < FAIR_SHARE * era.samples[self.use]]

    def lacks(self) -> tuple[int, ...]:
        """The eras that had samples, and for which nothing here stands."""
        small = SMALL_ERA * sum(era.samples[self.use] for era in self.eras)
        return tuple(
            era.number
            for era, stratum in zip(self.eras, self.strata, strict=True)
            if not stratum.samples and era.samples[self.use] > (small if stratum.stands_for else 0)
            if not (self.is_refilling and stratum.steps)
        )

    def steps(self, without: Container[int] = ()) -> tuple[Steps, ...]:
        """The stretches of the run from which `draw` draws, less the eras with these numbers."""
        lacks = self.lacks()
        return stretches(
            (era.number not in lacks and era.number not in without, spanning(era.steps, stratum.steps))
            for era, stratum in zip(self.eras, self.strata, strict=True)
            if era.samples[self.use] or stratum.samples or not any(era.forgotten)
        )


def _parts(counts: NDArray[np.int64], weights: Floats, wanted: int) -> Floats:
    """In proportion to the weights, as far as that leaves enough samples to choose from."""
    parts = counts * weights
    scale = max(1 / weights.max(), 2 * wanted / parts.sum())
    lent: Floats = np.minimum(scale * parts, counts * (1 - 1e-6))  # no rounding may lend more than there is
    return lent


def _then_more(first: Collection[int], arcs: range, random: Random) -> Iterator[int]:
    yield from first
    yield from (at for at in random.sample(arcs, min(len(arcs), MORE_SPARES)) if at not in first)


def _merged(strata: list[Stratum]) -> Stratum:
    largest = max(strata, key=lambda stratum: len(stratum.blocks), default=None) or Stratum()
    for other in strata:
        if other is not largest:
            largest.stands_for += other.stands_for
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
