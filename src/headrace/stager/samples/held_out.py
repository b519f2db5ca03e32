"""The reservoir of held-out samples, whose draws stand for all that the ranks offered of the held-out steps.

Under overload a sample arrives only with some chance, so it is *worth* the inverse of that in offered ones.
Blocks are let go by priority sampling (sampling.py): those worth least go first, and the rest gain in worth.
A draw takes each sample in proportion to its worth and none twice, so the mean over it estimates the
stream's. Where a few samples stand for much, that allows only a small draw.

A batch has one shape of each kind. So a draw first picks one by its worth, to stand for all of its kind.
"""

from array import array
from collections import Counter
from collections.abc import Sequence
from math import ceil
from random import Random
from typing import Any
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from headrace.core.stored.eras import Era, Use
from headrace.stager.samples.blocks import Draw, StoredBlock
from headrace.stager.samples.replay_weights import Floats
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import Thresholds
from headrace.stager.samples.sizes import size_class
from headrace.stager.samples.stratum import Circle, Stratum

MOST_CANDIDATES = 1 << 16  # blocks that compete for one evaluation, which bounds the work


class HeldOutStratum(Stratum):
    def __init__(self) -> None:
        super().__init__()
        self.thresholds = Thresholds()  # the keys of the blocks that were let go for theirs
        self._thinnings = array("q")  # how many of those there had been, as each block came
        self.kinds, self.schemas = array("q"), array("q")  # their hashes, likewise
        self.offered = self.arrived = 0.0  # what all that came here stood for
        self.has_let_go = False

    @property
    def load(self) -> float:
        """How many of the era's samples were offered for each that reached a stager."""
        return self.offered / self.arrived if self.arrived else 1.0

    def _columns(self) -> list["array[Any]"]:
        return [*super()._columns(), self._thinnings, self.kinds, self.schemas]

    def add(self, block: StoredBlock) -> None:
        super().add(block)
        self._worths[-1] = first_worth(block)
        self._thinnings.append(self.thresholds.count)
        self.kinds.append(crc32(block.span.put.kind.encode()))
        self.schemas.append(hash(block.columns.schema))

    def _note_had(self, block: StoredBlock, samples: int) -> None:
        super()._note_had(block, ceil(samples * first_worth(block)))
        self.offered += samples * first_worth(block)
        self.arrived += samples * (block.worth or 1.0)

    def _write_back(self, block: StoredBlock, place: int) -> None:
        block.used, block.stands_for = 1, self._worths[place] / (block.worth or 1.0)
        block.luck = self._keys[place]

    def stand_for(self, offered: float, random: Random) -> None:
        """Makes its samples together worth so many, and gives them new keys, as if they had just come."""
        worths = self.shares() * offered
        keys = (1 - np.random.default_rng(random.getrandbits(64)).random(len(worths))) / worths
        self._worths, self._keys = array("d", worths.tobytes()), array("d", keys.tobytes())
        self._thinnings = array("q", [0]) * len(worths)
        had = self.sizes.had
        self.sizes.had = Counter({each: ceil(offered * n / had.total()) for each, n in had.items() if n})

    def worths(self) -> Floats:
        thresholds = self.thresholds.lowest_since_each(np.array(self._thinnings, np.int64))
        worths: Floats = np.maximum(self._worths, 1 / thresholds)
        return worths

    def chance_of(self, block: StoredBlock) -> float:
        return 1 / self.load

    def shares(self) -> Floats:
        """For each block: the share of the era that one of its samples stands for."""
        odds = self.worths()
        if self.blocks and self.is_few and self.has_let_go:
            classes = np.array([size_class(block) for block in self.blocks])
            odds *= np.bincount(classes)[classes] / np.bincount(classes, odds)[classes]
            odds *= self.sizes.odds(self.blocks)
        return odds / float((odds * self.counts).sum())


class HeldOutReservoir(Reservoir):
    strata: Sequence[HeldOutStratum]

    def __init__(self, capacity: float, random: Random) -> None:
        super().__init__(Use.EVALUATION, capacity, random)
        self.strata = [HeldOutStratum()]

    @property
    def chance(self) -> float:
        """That a held-out step's sample had of reaching a stager, over the whole run."""
        places = range(len(self.strata))
        return min(1.0, sum(map(self.weight, places)) / sum(map(self.due, places))) if self.samples else 1.0

    def key_for(self, block: StoredBlock) -> float:
        return (1 - self._random.random()) / first_worth(block)

    def due(self, at: int) -> float:
        return self.weight(at) * self.strata[at].load

    def _let_go(self, at: int, block: StoredBlock, is_by_key: bool) -> None:
        super()._let_go(at, block, is_by_key)
        self.strata[at].has_let_go = True
        if is_by_key:
            self.strata[at].thresholds.add(block.luck)

    def _merged(self, eras: Sequence[Era], places: list[int]) -> HeldOutStratum:
        """Each era's samples are together worth all of it, as they are no longer weighed apart."""
        if len(places) == 1:
            return self.strata[places[0]]
        whole, offered, arrived = HeldOutStratum(), 0.0, 0.0
        for at in places:
            part = self.strata[at]
            samples = max(eras[at].samples[self.use] - part.left_out, part.samples) / self.consumers
            offered, arrived = offered + samples * part.load, arrived + samples
            part.stand_for(samples * part.load, self._random)
            whole.merge(part)
        whole.offered, whole.arrived = offered, arrived
        return whole

    def evaluation(self, wanted: int, parts: int) -> tuple[list[Draw], int]:
        """Up to `wanted` samples that fit one batch, from about `parts` places, in random order.

        It comes with the number that it would have, if all shapes could share a batch.
        """
        held = {at: stratum for at, stratum in enumerate(self.strata) if stratum.samples}
        if not (held and wanted):
            return [], 0
        blocks, odds, (counts, ranks, kinds, schemas) = self._candidates(held, wanted)
        places, generator = _most_of(counts, odds), np.random.default_rng(self._random.getrandbits(64))
        for kind in sorted(self.reshaped_kinds):
            is_its = kinds == crc32(kind.encode())
            if total := (masses := counts * odds * is_its).sum():
                fit = schemas == schemas[generator.choice(len(masses), p=masses / total)]
                odds = np.where(is_its, odds * fit * total / masses[fit].sum(), odds)
        # Each block lends the circle a part of its samples. They are rounded in a random order, since in the
        # circle's own every rank might round up at the same step.
        order, lent = generator.permutation(len(blocks)), np.empty_like(counts)
        sums = (counts * odds)[order].cumsum()
        sums = sums * (_most_of(counts, odds) / sums[-1]) + generator.uniform(1e-6, 1 - 1e-6)
        lent[order] = np.minimum(np.diff(sums.astype(np.int64), prepend=0), counts[order])
        order = (regions := kinds << 16 | ranks).argsort(kind="stable")
        circle = Circle(blocks, order, regions[order], lent[order].cumsum(), self._random.getrandbits(62))
        left, draws = min(wanted, int(lent.sum())), list[Draw]()
        for index, lo, hi in circle.runs(left, -(-left // parts), self._random):
            draws.append(Draw(blocks[index], lo, min(hi, lo + left), False))
            if (left := left - (hi - lo)) <= 0:
                break
        return [draw for draw in draws if self.has(draw)], min(wanted, places)

    def _candidates(
        self, held: dict[int, HeldOutStratum], wanted: int
    ) -> tuple[list[StoredBlock], Floats, NDArray[np.int64]]:
        """Blocks, the odds of their samples, and their counts, ranks, kinds and schemas.

        Of a large stratum it is every so many, which stand for the rest.
        """
        blocks, odds, columns = list[StoredBlock](), [], []
        for at, stratum in held.items():
            stride = -(-len(stratum.blocks) * len(held) // max(MOST_CANDIDATES, 2 * wanted))
            part = slice(self._random.randrange(stride) if stride > 1 else 0, None, stride)
            blocks += stratum.blocks[part]
            odds.append(self.due(at) * stratum.shares()[part] * stride)
            columns.append(
                [each[part] for each in (stratum.counts, stratum.ranks, stratum.kinds, stratum.schemas)]
            )
        return blocks, np.concatenate(odds), np.concatenate(columns, axis=1)


def first_worth(block: StoredBlock) -> float:
    """Of each of its samples, as it comes."""
    return (block.worth or 1.0) * (block.stands_for or 1.0)


def _most_of(counts: NDArray[np.int64], odds: Floats) -> int:
    """The largest draw in which no sample would be due more than once."""
    return int(np.dot(counts, odds / odds.max()) + 1e-6)
