"""What is chosen when samples are handed on: which of them, and which files to read.

A draw is made from the reservoirs' arrays. A block is looked at only when its turn comes to be sent or
written, and gives the samples that it has then.
"""

from bisect import bisect_right
from collections.abc import Container, Iterator, Sequence
from itertools import accumulate
from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.core.bounds import LEAST_CHANCE
from headrace.core.messages.past import Label, StandsFor
from headrace.core.samples import Span
from headrace.core.stored.eras import Use
from headrace.core.untracking import untrack, untracked_list
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import BLOCK_OVERHEAD_BYTES, StoredBlock
from headrace.stager.samples.replay_weights import Floats
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import Sieve, threshold_for
from headrace.stager.samples.stratum import Stratum
from headrace.stager.samples.undone import UndonePool, UndoneSamples, uses_in
from headrace.storage.sample_files import FileName, Piece

LABEL_BYTES = 200  # for the one or two pieces of a block
SLICES = 4096  # a few samples from each of so many blocks show more steps than a few whole blocks would
LEAST_SLICE_BYTES = 10 * LABEL_BYTES
HELD_OUT_SHARE = 0.25  # of a file, unless the used samples leave more
FILLED = 0.95  # of a file's bound, since a draw's bytes vary
MOST_SORTED = 1 << 16  # blocks of one era. Among more, a blind draw's gaps are too small to matter.
SPARE_FILES = 8  # that a stager tries beyond its own share, if those lacked some era

Reservoirs = tuple[Reservoir, Reservoir]  # by use


class Lot(NamedTuple):
    """One era's blocks, as a draw was made."""

    places: NDArray[np.intp]  # in the draw's list of blocks
    steps: Floats
    worths: Floats
    samples: int
    nbytes: float  # with their labels
    mean_worth: float
    part: float  # these two are as in Reservoir
    due: float
    stratum: Stratum


class Excerpt(NamedTuple):
    """A block that has been chosen."""

    block: StoredBlock
    use: Use
    sieve: Sieve  # for the share of it that goes
    chance: float  # these three are as in Label
    worth: float
    load: float


def divide_file(reservoirs: Reservoirs, undone: UndoneSamples, most_bytes: float) -> tuple[float, float]:
    """The bytes for each use."""
    room, (used, held_out) = FILLED * most_bytes, (reservoir.nbytes for reservoir in reservoirs)
    for_held_out = min(held_out, max(HELD_OUT_SHARE * room, room - used - undone.nbytes))
    return room - for_held_out, for_held_out


def too_large(reservoirs: Reservoirs, most_bytes: float) -> list[StoredBlock]:
    """Blocks with samples that no file has room for."""
    pools = (pool for reservoir in reservoirs for pool in (*reservoir.strata, *reservoir.annexes))
    large = (block for pool in pools for block in pool.larger_than(FILLED * most_bytes))
    return [block for block in large if block.bytes_of(1) > FILLED * most_bytes]


class FairDraw:
    """About so many bytes from these eras, for each use. Any first part of it is a fair draw too.

    With `undone`, it is from the used samples as they would be if nothing were undone.
    """

    def __init__(
        self,
        reservoirs: Reservoirs,
        eras: Sequence[Container[int]],
        nbytes: Sequence[float],
        random: Random,
        undone: UndoneSamples | None = None,
    ) -> None:
        self._reservoirs, self._random, self._undone = reservoirs, random, undone
        self._generator = np.random.default_rng(random.getrandbits(64))
        self._may_repeat = bool(undone and undone.pool.blocks)
        self._blocks: list[StoredBlock] = untracked_list()
        self._sources: list[tuple[Reservoir, Stratum, Sieve]] = []
        self._chosen: list[tuple[NDArray[np.intp], Floats]] = []  # of each of those: places, and worths
        self.stands_for: StandsFor = {}, {}
        self.samples = 0  # that it is drawn from
        for use, reservoir in zip(Use, reservoirs, strict=True):
            places = [at for at, era in enumerate(reservoir.eras) if era.number in eras[use]]
            self.stands_for[use].update(
                {reservoir.eras[at].number: reservoir.strata[at].stands_for for at in places}
            )
            self._choose(reservoir, list(self._lots(reservoir, places)), nbytes[use])

    def _lots(self, reservoir: Reservoir, places: list[int]) -> Iterator[Lot]:
        pool = self._undone.pool if self._undone and reservoir.use is Use.REPLAY else UndonePool(0)
        numbers, pool_at = [era.number for era in reservoir.eras[1:]], len(self._blocks)
        homes = np.searchsorted(numbers, pool.eras, "right")
        pool.copy_into(self._blocks)
        for at in places:
            stratum, undone = reservoir.strata[at], np.flatnonzero(homes == at)
            counts, worths = np.asarray(pool.counts)[undone], np.asarray(pool.worths)[undone]
            if not (samples := stratum.samples + int(counts.sum())):
                continue
            part, due = reservoir.part(at), reservoir.due(at)
            if len(undone):
                due = max(due, samples)
                part = max(part, bool(worths.any()) * due / reservoir.consumers)
            worths = np.append(stratum.worths(), np.where(worths, worths, 1.0))
            nbytes = stratum.nbytes + int(np.asarray(pool.lengths)[undone].sum())
            yield Lot(
                np.append(np.arange(len(stratum.blocks)) + len(self._blocks), undone + pool_at),
                np.append(stratum.block_steps, np.asarray(pool.block_steps)[undone]),
                worths,
                samples,
                nbytes - (BLOCK_OVERHEAD_BYTES - LABEL_BYTES) * len(worths),
                float((worths * np.append(stratum.counts, counts)).sum()) / samples,
                part,
                due,
                stratum,
            )
            stratum.copy_into(self._blocks)

    def _choose(self, reservoir: Reservoir, lots: list[Lot], nbytes: float) -> None:
        """Thins most the eras of which most is left, so that all come as near as they can to one share."""
        if not lots:
            return
        self.samples += sum(lot.samples for lot in lots)
        sizes, left = np.array([(lot.nbytes, lot.samples / lot.due) for lot in lots]).T
        nbytes = min(nbytes, 2 * float(sizes.sum()))  # it may be infinite
        shares = np.minimum(1, threshold_for(nbytes, sizes, left) / left).tolist()
        slice_bytes = max(LEAST_SLICE_BYTES, nbytes / SLICES)
        for lot, share in zip(lots, shares, strict=True):
            blocks = len(lot.places)
            due = min(blocks, share * max(blocks, lot.nbytes / slice_bytes))
            mean_bytes = max(1.0, lot.nbytes / blocks - LABEL_BYTES)
            if count := int(due + self._random.random()):
                kept = min(1.0, (share * lot.nbytes / due - LABEL_BYTES + 1) / mean_bytes)
                scale = max(1.0, lot.part / (lot.samples * kept * due / blocks)) / lot.mean_worth
                chosen = self._spread_over_the_steps(lot.steps, count)
                self._sources.append((reservoir, lot.stratum, Sieve(kept, self._random)))
                self._chosen.append((lot.places[chosen], scale * lot.worths[chosen]))

    def _spread_over_the_steps(self, steps: Floats, count: int) -> NDArray[np.intp]:
        """Each has the same chance. A blind draw's gaps would add up from one save to the next."""
        blocks = len(steps)
        chosen = (np.arange(count) * blocks + self._random.randrange(blocks)) // count
        if count == blocks or blocks > MOST_SORTED:
            return chosen
        return (steps + self._generator.random(blocks)).argsort()[chosen]

    def excerpts(self) -> Iterator[Excerpt]:
        """In random order."""
        if not self._chosen:
            return
        places, worths = (np.concatenate(each) for each in zip(*self._chosen, strict=True))
        ends = list(accumulate(len(each) for each, _ in self._chosen))
        untrack(given := set[StoredBlock]())
        for at in self._generator.permutation(len(places)).data:
            reservoir, stratum, sieve = self._sources[bisect_right(ends, at)]
            if (block := self._blocks[places[at]]) in given:  # one that is partly undone is listed twice
                continue
            if self._may_repeat:
                given.add(block)
            load = block.load if block.worth else reservoir.loads.at(block.born)
            chance = min(1.0, max(LEAST_CHANCE, stratum.chance_of(block)))
            yield Excerpt(block, reservoir.use, sieve, chance, float(worths[at]), load)

    def pieces(self, is_save: bool = False) -> Iterator[list[Piece]]:
        """Those of each block in turn, which has none if it has gone since."""
        return (self.cut(excerpt, is_save) for excerpt in self.excerpts())

    def cut(self, excerpt: Excerpt, is_save: bool = False) -> list[Piece]:
        """No other stager gets samples that may have killed trainers, as the record of that does not travel.

        A save has them: the fault may have been the script's, and the next job's may be sound.
        """
        block, use, sieve, chance, worth, load = excerpt
        if self._undone and use is Use.REPLAY:
            ranges = self._undone.with_the_used(block)
        else:
            ranges = block.seen if self._reservoirs[use].holds(block) else []
        if sieve.share < 1:
            ranges = [through for each in ranges for through in sieve.split(*each)[0]]
        if block.deaths:
            counts = (each for whole in ranges for each in deaths.counts(block.deaths, *whole))
            ranges = [(lo, hi) for lo, hi, count in counts if is_save or count < deaths.SERVED_APART]
        pieces, uses = [], uses_in(block)
        for lo, hi in ranges:
            own = tuple((at, max(a, lo) - lo, min(b, hi) - lo) for at, a, b in uses if a < hi and lo < b)
            span = Span(block.span.put, block.span.lo + lo, block.span.lo + hi)
            label = Label(span, use, block.era, block.used_in, chance, own, worth, load, block.attempt)
            pieces.append(Piece(label, block.columns.schema, block.columns.cut(lo, hi)))
        return pieces


def files_to_read(files: list[FileName], place: int, stagers: int) -> tuple[list[FileName], list[FileName]]:
    """This stager's share of one close's files, and some spares.

    Nothing is agreed, as stagers come one by one and may see different disks. A file that two read changes
    no weight, and one that none reads is kept. Neighbours overlap by one, so that a sample outlives either.
    """
    first, count = place * len(files) // stagers, -(-len(files) // stagers) + 1
    files = files[first:] + files[:first]
    return files[:count], files[count : count + SPARE_FILES]
