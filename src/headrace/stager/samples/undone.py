"""The samples whose use a retrain has undone. They are unseen again, and each is served once more (I13).

They wait here, and not in the unseen buffer: they may fill the whole reservoir, and that buffer would shed
them as a backlog. So they keep their room in the reservoir, and take the place of replays in a batch. The
ledger calls them rolled back until a later use says otherwise, so nothing is written if they are let go.
Each then goes back to its own era, which keeps its weight, so that replay stays uniform over the whole run.

They are as much the run's past as the reservoir is: a close saves both, and the next retrain may bring their
uses back. So one that the new training will not have is only *set aside*, and is served no more.
So is a replay that three trainers have died with, until the next retrain or job.

A copy from another stager is let go, since that one has the original. A sample from an earlier job has no
original, so each stager that holds it serves it. It therefore does not come as fresh, as the others do, and
its uses are a set in the ledger: one more changes nothing.
"""

import math
from array import array
from collections import OrderedDict
from dataclasses import replace
from itertools import chain, islice
from random import Random

from pyroaring import BitMap

from headrace.core.stored.undoing import Undone
from headrace.stager.samples.blocks import BlockPool, Draw, StoredBlock, fits
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import rounded
from headrace.stager.samples.shapes import ShapeIndex

Ranges = list[tuple[int, int]]


class UndoneSamples:
    def __init__(self, reservoir: Reservoir, most_open: int, random: Random) -> None:
        """A batch is drawn from up to `most_open` blocks, until they are used up."""
        self._reservoir, self._most_open, self._random = reservoir, most_open, random
        self._undone = Undone()
        self._ranges: OrderedDict[StoredBlock, Ranges] = OrderedDict()  # the last few are being drawn from
        self._aside: dict[StoredBlock, Ranges] = {}
        self.held_back_kinds: set[str] = set()  # their samples are set aside until `release`
        # The blocks of both. Its capacity is the room that they share with the reservoir.
        self._pool = BlockPool(reservoir.capacity, lambda block: block.luck)
        self.samples = 0  # that wait to be served
        self.shapes = ShapeIndex()  # of those

    @property
    def nbytes(self) -> int:
        """Of the blocks, less those being drawn from that the reservoir counts already."""
        return self._pool.nbytes - sum(block.nbytes for block in self._open() if block in self._reservoir)

    @property
    def next_shape(self) -> tuple[str, bytes]:
        """Some samples must be waiting."""
        return next(reversed(self._ranges)).shape

    def _open(self) -> list[StoredBlock]:
        return list(islice(reversed(self._ranges), self._most_open))

    def follow(self, undone: Undone) -> None:
        """Sorts all used samples afresh. A retrain from an abandoned checkpoint brings uses back, too."""
        self._undone, reservoir = undone, self._reservoir
        held = {block: self.let_go(block) for block in self.blocks}
        # If a block's last use is in the history, so are those before.
        for block in [block for block in reservoir.blocks if block.used_in in undone]:
            if block.is_copy:  # the others are to be asked again
                reservoir.stratum(block.era).stands_for = 0.0
            held[block] = held.get(block, []) + self._sort(block)
        for block in self._random.sample(list(held), len(held)):
            block.deaths = block.deaths if block.unseen else ()  # another script may not die of them
            self.put(block, held[block])

    def erase_after(self, version: int, is_sure: bool) -> None:
        """A restore has erased the later uses. A sample stays only if it had one before a retrain.

        If it is not sure that all of those are erased, no sample of this job is served again for it.
        """
        for block in [block for block in self._reservoir.blocks if block.used_in > version]:
            uses = uses_in(block)
            block.uses = array("I", chain.from_iterable(use for use in uses if use[0] <= version))
            stratum = self._reservoir.stratum(block.era)
            before, undone = stratum.samples, _numbers(self._sort(block))
            stratum.first_uses *= (stratum.samples + len(undone)) / max(1, before)
            if not (is_sure or block.is_carried):
                undone -= _numbers([(lo, hi) for at, lo, hi in uses if at > version])
            self.put(block, _runs(undone))
        for block in list(self._aside):
            uses = [use for use in uses_in(block) if use[0] <= version]
            block.uses = array("I", chain.from_iterable(uses))
            self._aside[block] = _runs(_numbers(self._aside[block]) & _numbers([use[1:] for use in uses]))
            if not (self._aside[block] or block in self._ranges):
                self.let_go(block)

    def take(self, block: StoredBlock) -> None:
        """A block from a file or a bequest. Each has the same chance of the room, undone or not."""
        reservoir = self._reservoir
        reservoir.add(block)
        if block not in reservoir:  # its step is forgotten
            return
        if any(version in self._undone for version in set(block.uses[::3])):
            self.put(block, self._sort(block))
        while self._pool.blocks and reservoir.nbytes + self.nbytes > self._pool.capacity:
            pools = [pool for pool in (self._pool, *reservoir.strata) if pool.blocks]
            if len({each for pool in pools for each in pool.blocks[:2]}) == 1:
                return
            self.let_go(worst := max((pool.worst() for pool in pools), key=lambda each: each.luck))
            if worst in reservoir:
                reservoir.remove(worst)

    def _sort(self, block: StoredBlock) -> Ranges:
        """Leaves in the reservoir those of its samples with a use in the history. Returns the undone ones."""
        self._reservoir.remove(block)
        block.seen, undone = self._split(block, block.seen)
        if block.seen:
            self._reservoir.add(block)
        return [] if block.is_copy else undone

    def put(self, block: StoredBlock, ranges: Ranges, is_set_aside: bool = False) -> None:
        """Takes samples that have been used. Those whose use is in the history go to the reservoir."""
        used, undone = self._split(block, ranges)
        for lo, hi in used:
            self._reservoir.note_seen(block, lo, hi, block.era, is_first=False)
        self._hold(block, undone, is_set_aside or block.span.put.kind in self.held_back_kinds)

    def _hold(self, block: StoredBlock, ranges: Ranges, is_set_aside: bool) -> None:
        if ranges and not block.is_in(self._reservoir.forgotten):
            (self._aside if is_set_aside else self._ranges).setdefault(block, []).extend(ranges)
            self._count(block, 0 if is_set_aside else sum(hi - lo for lo, hi in ranges))
            if block not in self._pool:
                self._pool.add(block)

    def _count(self, block: StoredBlock, more: int) -> None:
        self.shapes.note(block, more)
        self.samples += more
        self._reservoir.is_refilling = self.samples > 0 or bool(self.held_back_kinds and self._aside)

    def _split(self, block: StoredBlock, ranges: Ranges) -> tuple[Ranges, Ranges]:
        """Those with a use in the history, and those with only others. It sets `used_in` to the last such."""
        used, abandoned, held = BitMap(), BitMap(), _numbers(ranges)
        for version, lo, hi in uses_in(block):
            if version in self._undone:
                abandoned.add_range(lo, hi)
            else:
                used.add_range(lo, hi)
                block.used_in = version
        return _runs(held & used), _runs(held & abandoned - used)

    def due_among(self, replays: int) -> int:
        """Their share of what is held, but at least half, or the last of them would wait for long."""
        share = max(0.5, self.samples / (self._reservoir.samples + self.samples))
        return max(rounded(self._random, replays * share), replays - self._reservoir.samples)

    def draw(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        draws: list[Draw] = []
        while wanted and (blocks := self._fitting(schemas)):
            share = -(-wanted // len(blocks))
            for block in self._random.sample(blocks, -(-wanted // share)):
                lo, hi = self._ranges[block].pop()
                count = min(hi - lo, share, wanted)
                draws.append(Draw(block, lo, lo + count, False, is_redone=True))
                wanted -= count
                if lo + count < hi:
                    self._ranges[block].append((lo + count, hi))
                self._note_drawn(draws[-1])
        return draws

    def _fitting(self, schemas: dict[str, bytes]) -> list[StoredBlock]:
        """Among many shapes, the open blocks may have too few of the batch's."""
        blocks = [each for each in self._open() if fits(each, schemas)]
        return blocks or list(islice(self.shapes.fitting(schemas), self._most_open))

    def take_again(self, draw: Draw) -> bool:
        """As `ReplayBuffer.take_again`."""
        if (draw.lo, draw.hi) not in self._ranges.get(draw.block, ()):
            return False
        self._ranges[draw.block].remove((draw.lo, draw.hi))
        self._note_drawn(draw)
        return True

    def _note_drawn(self, draw: Draw) -> None:
        self._count(draw.block, draw.lo - draw.hi)
        if not self._ranges[draw.block]:
            del self._ranges[draw.block]
            if draw.block not in self._aside:
                self._pool.remove(draw.block)

    def set_aside(self, draw: Draw) -> None:
        """Its samples are served no more, whether it has been given back or not."""
        block, refused = draw.block, [(draw.lo, draw.hi)]
        waiting = _numbers(self._ranges.pop(block, []))
        self._count(block, -len(waiting))
        self.put(block, refused + self.let_go(block), is_set_aside=True)
        self.put(block, _runs(waiting - _numbers(refused)))

    def withhold(self, block: StoredBlock) -> None:
        """Sets aside a block of the reservoir."""
        self._reservoir.remove(block)
        if not block.is_copy:
            self._hold(block, block.seen, is_set_aside=True)
        block.seen = []

    def release(self, kinds: set[str]) -> None:
        if released := self.held_back_kinds & kinds:
            self.held_back_kinds -= released
            for block in [block for block in self._aside if block.span.put.kind in released]:
                self.put(block, self.let_go(block))

    def let_go(self, block: StoredBlock) -> Ranges:
        """Returns the samples that it had here."""
        waiting = self._ranges.pop(block, [])
        self._count(block, -sum(hi - lo for lo, hi in waiting))
        if block in self._pool:
            self._pool.remove(block)
        return waiting + self._aside.pop(block, [])

    @property
    def blocks(self) -> list[StoredBlock]:
        return list(self._pool.blocks)

    def shrink(self, nbytes: float) -> None:
        """What is set aside may stay for good, so it gives the reservoir up to half of the room."""
        self._pool.capacity = nbytes
        room = (
            nbytes if self._reservoir.is_refilling else max(nbytes / 2, 0.9 * nbytes - self._reservoir.nbytes)
        )
        while self.nbytes > room and len(self._pool.blocks) > 1:
            self.let_go(self._random.choice(self._pool.blocks))

    def with_the_used(self) -> Reservoir:
        """What the reservoir would be if nothing were undone. It is only to be read."""
        reservoir = self._reservoir
        if not self._pool.blocks:
            return reservoir
        whole = Reservoir(reservoir.use, math.inf, self._random)
        whole.follow(reservoir.eras, reservoir.consumers)
        whole.loads = reservoir.loads
        for block in dict.fromkeys([*reservoir.blocks, *self._pool.blocks]):
            ranges = self._ranges.get(block, []) + self._aside.get(block, [])
            whole.add(replace(block, seen=_runs(_numbers(ranges + block.seen * (block in reservoir)))))
        for stratum, own in zip(whole.strata, reservoir.strata, strict=True):
            stratum.stands_for, stratum.first_uses = own.stands_for, own.first_uses
        return whole


def uses_in(block: StoredBlock) -> list[tuple[int, int, int]]:
    """Each as its version, start and end, the earliest first."""
    return list(zip(block.uses[::3], block.uses[1::3], block.uses[2::3], strict=True))


def _numbers(ranges: Ranges) -> BitMap:
    numbers = BitMap()
    for lo, hi in ranges:
        numbers.add_range(lo, hi)
    return numbers


def _runs(numbers: BitMap) -> Ranges:
    following = numbers.shift(1)
    return list(zip(numbers - following, following - numbers, strict=True))
