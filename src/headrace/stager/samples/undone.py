"""The samples whose use a retrain has undone. They are unseen again, and each is served once more (I13).

They wait here, and not in the unseen buffer: they may fill the whole reservoir, and that buffer would shed
them as a backlog. So they keep their room in the reservoir, and take the place of replays in a batch. The
ledger calls them rolled back until a later use says otherwise, so nothing is written if they are let go.
Each then goes back to its own era, which keeps its weight, so that replay stays uniform over the whole run.

They are as much the run's past as the reservoir is: a close saves both, and the next retrain may bring their
uses back. So one that the new training will not have is only *set aside*, and is served no more.
So is a replay that has failed its trial (deaths.py, non_finite.py), until the next retrain or job.

A copy from another stager is let go, since that one has the original. A sample from an earlier job has no
original, so each stager that holds it serves it. It therefore does not come as fresh, as the others do, and
its uses are a set in the ledger: one more changes nothing.
"""

from array import array
from collections.abc import Callable
from itertools import chain, islice
from random import Random
from typing import Any

from pyroaring import BitMap

from headrace.core.columns import Columns
from headrace.core.sharded import ShardedDict
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.stored.undoing import Undone
from headrace.core.untracking import untrack
from headrace.stager.samples.blocks import BlockPool, Draw, StoredBlock, fits
from headrace.stager.samples.chores import Chore
from headrace.stager.samples.put_index import PutIndex
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import rounded
from headrace.stager.samples.shapes import ShapeIndex

Ranges = list[tuple[int, int]]


class UndonePool(BlockPool):
    """Its arrays have what a fair draw needs, so that one can be made from it and the reservoir together."""

    def __init__(self, capacity: float) -> None:
        super().__init__(capacity, lambda block: block.luck)
        self._place = ShardedDict()
        self.counts, self.eras = array("q"), array("q")  # the first is of the samples that are here
        self.block_steps, self.worths = array("d"), array("d")
        self.by_put = PutIndex()

    def _columns(self) -> list["array[Any]"]:
        return [*super()._columns(), self.counts, self.eras, self.block_steps, self.worths]

    def add(self, block: StoredBlock) -> None:
        super().add(block)
        self.counts.append(0)
        self.eras.append(block.era)
        self.block_steps.append(block.span.put.step)
        self.worths.append(block.worth)
        self.by_put.add(block)

    def count(self, block: StoredBlock, more: int) -> None:
        self.counts[self._place[id(block)]] += more

    def remove(self, block: StoredBlock) -> None:
        super().remove(block)
        self.by_put.remove(block)


class UndoneSamples:
    def __init__(self, reservoir: Reservoir, most_open: int, random: Random) -> None:
        """A batch is drawn from up to `most_open` blocks, until they are used up."""
        self._reservoir, self._most_open, self._random = reservoir, most_open, random
        self._undone = Undone()
        self._ranges: dict[StoredBlock, Ranges] = {}  # the last few are being drawn from
        self._may_end_in_gaps = False
        self._aside: dict[StoredBlock, Ranges] = {}
        self.held_back_kinds: set[str] = set()  # their samples are set aside until `release`
        # The blocks of both. Its capacity is the room that they share with the reservoir.
        self.pool = UndonePool(reservoir.capacity)
        self._sweeps = reservoir.sweeps
        reservoir.annexes.append(self.pool)
        self.samples = 0  # that wait to be served
        self.shapes = ShapeIndex()  # of those

    @property
    def nbytes(self) -> int:
        """Of the blocks, less those being drawn from that the reservoir counts already."""
        return self.pool.nbytes - sum(block.nbytes for block in self._open() if block in self._reservoir)

    @property
    def next_shape(self) -> tuple[str, bytes]:
        """Some samples must be waiting."""
        return self._open()[0].shape

    def _open(self) -> list[StoredBlock]:
        """A dictionary is searched from its end through the gaps there, which only `popitem` closes.

        An OrderedDict has no gaps, but stood still for a quarter of a second to grow.
        """
        if self._may_end_in_gaps and self._ranges:
            self._ranges.update([self._ranges.popitem()])
        self._may_end_in_gaps = False
        return list(islice(reversed(self._ranges), self._most_open))

    def follow(self, undone: Undone) -> None:
        """Sorts all used samples afresh. A retrain from an abandoned checkpoint brings uses back, too."""
        self._undone = undone
        self._sweeps.begin(self._sort_afresh)

    def _sort_afresh(self, block: StoredBlock) -> None:
        reservoir = self._reservoir
        # If a block's last use is in the history, so are those before.
        is_undone = block in reservoir and block.used_in in self._undone
        if not (is_undone or block in self.pool):
            return
        if is_undone and block.is_copy:  # the others are to be asked again
            reservoir.stratum(block.era).stands_for = 0.0
        held = (self.let_go(block) if block in self.pool else []) + (self._sort(block) if is_undone else [])
        if not block.unseen:  # another script may take them well
            block.deaths = block.refusals = ()
        self.put(block, held)

    def erase_after(self, version: int, is_sure: bool) -> None:
        """A restore has erased the later uses. A sample stays only if it had one before a retrain.

        If it is not sure that all of those are erased, no sample of this job is served again for it.
        """

        def erase(block: StoredBlock) -> None:
            if block.used_in > version and block in self._reservoir:
                self._erase_used(block, version, is_sure)
            if block in self._aside:
                self._erase_set_aside(block, version)

        self._sweeps.begin(erase)

    def _erase_used(self, block: StoredBlock, version: int, is_sure: bool) -> None:
        uses = uses_in(block)
        block.uses = array("I", chain.from_iterable(use for use in uses if use[0] <= version))
        stratum = self._reservoir.stratum(block.era)
        before, undone = stratum.samples, _numbers(self._sort(block))
        stratum.first_uses *= (stratum.samples + len(undone)) / max(1, before)
        if not (is_sure or block.is_carried):
            undone -= _numbers([(lo, hi) for at, lo, hi in uses if at > version])
        self.put(block, _runs(undone))

    def _erase_set_aside(self, block: StoredBlock, version: int) -> None:
        uses = [use for use in uses_in(block) if use[0] <= version]
        block.uses = array("I", chain.from_iterable(uses))
        self._aside[block] = _runs(_numbers(self._aside[block]) & _numbers([use[1:] for use in uses]))
        if not (self._aside[block] or block in self._ranges):
            self.let_go(block)

    def take(self, block: StoredBlock) -> None:
        """A block from a file or a bequest. Each has the same chance of the room, undone or not."""
        reservoir = self._reservoir
        may_overflow = reservoir.nbytes + self.pool.nbytes + 2 * block.nbytes > self.pool.capacity
        held_bytes = reservoir.nbytes + self.nbytes if may_overflow else 0  # which takes long to count
        most_bytes = max(self.pool.capacity, held_bytes)  # any more is a chore's work
        reservoir.add(block)
        if block not in reservoir:  # its step is forgotten
            return
        is_doubtful = any(map(self._undone.__contains__, block.uses[::3]))
        if is_doubtful and self._split(block, block.seen)[0] != block.seen:
            self.put(block, self._sort(block))
        while may_overflow and self.pool.blocks and reservoir.nbytes + self.nbytes > most_bytes:
            pools = [pool for pool in (self.pool, *reservoir.strata) if pool.blocks]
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
        self._sweeps.apply(block)
        used, undone = self._split(block, ranges)
        for lo, hi in used:
            self._reservoir.note_seen(block, lo, hi, block.era, is_first=False)
        self._hold(block, undone, is_set_aside or block.span.put.kind in self.held_back_kinds)

    def _hold(self, block: StoredBlock, ranges: Ranges, is_set_aside: bool) -> None:
        if ranges and not block.is_in(self._reservoir.forgotten):
            (held := (self._aside if is_set_aside else self._ranges).setdefault(block, [])).extend(ranges)
            untrack(held)
            block.hide_from_the_collector()
            if block not in self.pool:
                self.pool.add(block)
            self.pool.count(block, count := sum(hi - lo for lo, hi in ranges))
            self._count(block, 0 if is_set_aside else count)

    def _count(self, block: StoredBlock, more: int) -> None:
        self.shapes.note(block, more)
        self.samples += more
        self._may_end_in_gaps |= more < 0
        self._reservoir.is_refilling = self.samples > 0 or bool(self.held_back_kinds and self._aside)

    def _split(self, block: StoredBlock, ranges: Ranges) -> tuple[Ranges, Ranges]:
        """Those with a use in the history, and those with only others. It sets `used_in` to the last such."""
        uses = block.uses
        if len(ranges) == 1 and set(zip(uses[1::3], uses[2::3], strict=True)) == set(ranges):
            for version in reversed(uses[::3]):  # each use took them all, as with most small blocks
                if version not in self._undone:
                    block.used_in = version
                    return ranges, []
            return [], ranges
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
        blocks = [each for each in self._swept(self._open()) if fits(each, schemas)]
        others = [] if blocks else self._swept(list(islice(self.shapes.fitting(schemas), self._most_open)))
        return blocks or [each for each in others if fits(each, schemas)]

    def _swept(self, blocks: list[StoredBlock]) -> list[StoredBlock]:
        """Those that still wait, once any sweep has come to them."""
        for block in blocks:
            self._sweeps.apply(block)
        return [block for block in blocks if block in self._ranges]

    def take_again(self, draw: Draw) -> bool:
        """As `ReplayBuffer.take_again`."""
        self._sweeps.apply(draw.block)
        if (draw.lo, draw.hi) not in self._ranges.get(draw.block, ()):
            return False
        self._ranges[draw.block].remove((draw.lo, draw.hi))
        self._note_drawn(draw)
        return True

    def _note_drawn(self, draw: Draw) -> None:
        self._count(draw.block, draw.lo - draw.hi)
        self.pool.count(draw.block, draw.lo - draw.hi)
        if not self._ranges[draw.block]:
            del self._ranges[draw.block]
            if draw.block not in self._aside:
                self.pool.remove(draw.block)

    def set_aside(self, draw: Draw) -> None:
        """Its samples are served no more, whether it has been given back or not."""
        block, refused = draw.block, [(draw.lo, draw.hi)]
        self._sweeps.apply(block)
        waiting = _numbers(self._ranges.pop(block, []))
        self._count(block, -len(waiting))
        self.put(block, refused + self.let_go(block), is_set_aside=True)
        self.put(block, _runs(waiting - _numbers(refused)))

    def withhold(self, draw: Draw) -> None:
        """Sets aside samples of the reservoir."""
        if (ranges := self._reservoir.take_out(draw.block, [draw])) and not draw.block.is_copy:
            self._hold(draw.block, ranges, is_set_aside=True)

    def withhold_all(self, is_fatal: Callable[[StoredBlock], bool]) -> None:
        """Sets aside whole blocks, used or undone."""

        def withhold(block: StoredBlock) -> None:
            if is_fatal(block):
                self.withhold(Draw(block, 0, len(block.span), False))
                self._hold(block, self.let_go(block), is_set_aside=True)

        self._sweeps.begin(withhold)

    def release(self, kinds: set[str]) -> None:
        def release(block: StoredBlock) -> None:
            if block in self._aside and block.span.put.kind in released:
                self.put(block, self.let_go(block))

        if released := self.held_back_kinds & kinds:
            self.held_back_kinds -= released
            self._sweeps.begin(release)

    def forget(self, steps: ForgottenSteps) -> None:
        def let_go_if_forgotten(block: StoredBlock) -> None:
            if block in self.pool and block.is_in(steps):
                self.let_go(block)

        if self.pool.blocks or self._sweeps:
            self._sweeps.begin(let_go_if_forgotten)

    def reshape(self, block: StoredBlock, columns: Columns) -> None:
        """Gives a block another schema. It must not be in the reservoir just now."""
        waiting = sum(hi - lo for lo, hi in self._ranges.get(block, ()))
        self.shapes.note(block, -waiting)
        block.columns = columns
        self.shapes.note(block, waiting)

    def let_go(self, block: StoredBlock) -> Ranges:
        """Returns the samples that it had here."""
        waiting = self._ranges.pop(block, [])
        self._count(block, -sum(hi - lo for lo, hi in waiting))
        if block in self.pool:
            self.pool.remove(block)
        return waiting + self._aside.pop(block, [])

    def shrink(self, nbytes: float) -> None:
        self.pool.capacity = nbytes
        self._reservoir.chores.begin_unless_running("shrink undone", self._shrink())

    def _shrink(self) -> Chore:
        while len(self.pool.blocks) > 1 and self.nbytes > self._room_bytes():
            self.let_go(self._random.choice(self.pool.blocks))
            yield

    def _room_bytes(self) -> float:
        """What is set aside may stay for good, so it gives the reservoir up to half of the room."""
        nbytes, reservoir = self.pool.capacity, self._reservoir
        is_refilling = reservoir.is_refilling or bool(self._sweeps)
        return nbytes if is_refilling else max(nbytes / 2, 0.9 * nbytes - reservoir.nbytes)

    def with_the_used(self, block: StoredBlock) -> Ranges:
        """The samples of a block that the reservoir would have if nothing were undone."""
        seen = block.seen if self._reservoir.holds(block) else []
        if block not in self.pool:
            return seen
        ranges = seen + self._ranges.get(block, []) + self._aside.get(block, [])
        return _runs(_numbers(ranges)) if len(ranges) > 1 else ranges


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
