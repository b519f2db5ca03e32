"""The replay buffer: unseen samples, and a reservoir of seen ones, each bounded in bytes.

Both hold whole blocks. When the unseen part is full, or is thinned, the blocks with the worst priorities go
(see sampling.py), and are reported.
The reservoir keeps the blocks with the lowest random keys, which is a uniform draw from the
whole run. A batch takes a few samples from each of many blocks, in proportion to their sizes: a block
may have one sample or thousands, and it is the samples that must have equal chances.
"""

import heapq
from array import array
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from math import log2
from random import Random
from statistics import median_low

import numpy as np

from headrace.core.columns import Columns
from headrace.core.config import Config
from headrace.core.host import Memory
from headrace.core.memory_budget import USUAL_NODE_BYTES, Models, divide_trainer_node
from headrace.core.messages import Part
from headrace.core.messages.samples import Death
from headrace.core.records import Reason
from headrace.core.samples import Span
from headrace.stager.samples import deaths
from headrace.stager.samples.sampling import DrawOrder, Sieve, Thresholds, threshold_for

MIX = 16  # blocks that each half of a batch is drawn from
MOST_OPEN = 4 * MIX  # blocks that are open, which means being drawn from, if many of them are small
HURRIED = 4  # an open block that is overdue gives this many times its share
OPEN_GRACE = 1.5  # times the wait after which other blocks join the backlog
MOST_WEIGHED = 8192  # blocks of the reservoir that compete for one batch, which bounds the work
BLOCK_OVERHEAD_BYTES = 1024  # our own objects, so that tiny blocks are bounded too


@dataclass(slots=True, eq=False)
class StoredBlock:
    """A block in the buffer. Its ranges count from the block's start; a served range is in neither list."""

    span: Span
    columns: Columns
    hop: int
    born: float
    priority: float  # see sampling.py
    luck: float  # its random key in the reservoir
    unseen: list[tuple[int, int]]
    seen: list[tuple[int, int]] = field(default_factory=list)
    used_in: int = 0  # the last version that took fresh samples from it
    chance: float = 1.0  # that each of its samples had of getting here
    weight: float = 1.0  # in the drop policy
    thinnings: int = 0  # how many the buffer had had when it came
    # For the chance of a replayed sample: how many were used, and the sum of the inverses of their chances.
    used: int = 0
    stands_for: float = 0.0
    deaths: tuple[Death, ...] = ()

    def bytes_of(self, samples: int) -> float:
        """The bytes of this many samples, if they are of the block's mean size."""
        return len(self.columns.data) * samples / len(self.span)

    @property
    def nbytes(self) -> int:
        return len(self.columns.data) + BLOCK_OVERHEAD_BYTES


@dataclass(slots=True)
class Draw:
    block: StoredBlock
    lo: int
    hi: int
    fresh: bool
    fresh_chance: float = 1.0
    is_apart: bool = False  # from any other that may have killed: see deaths.py

    @property
    def chance(self) -> float:
        """The chance that each of these samples had of being kept until its first use."""
        block = self.block
        return block.used / block.stands_for if block.used and not self.fresh else self.fresh_chance

    @property
    def span(self) -> Span:
        whole = self.block.span
        return Span(whole.put, whole.lo + self.lo, whole.lo + self.hi)

    @property
    def nbytes(self) -> int:
        return sum(stop - start for start, stop in self.block.columns.extents(self.lo, self.hi))


def lay_out(
    draws: list[Draw], memory: Memory, known: dict[str, bytes]
) -> tuple[list[Part], dict[str, bytes]]:
    """Where a trainer finds these samples, and the schemas of their kinds among the `known` ones."""
    parts, schemas = [], dict(known)
    for draw in draws:
        columns = draw.block.columns
        at = memory.locate(columns.data) if len(columns.data) else 0
        extents = [(at + start, at + stop) for start, stop in columns.extents(draw.lo, draw.hi)]
        parts.append(Part(draw.span, draw.fresh, extents, draw.chance))
        schemas[draw.block.span.put.kind] = columns.schema
    return parts, schemas


class BlockPool:
    """Blocks up to a number of bytes, to pick from at random and to evict by a key, highest first."""

    def __init__(self, capacity: float, key: Callable[[StoredBlock], float]) -> None:
        self.capacity, self.nbytes = capacity, 0
        self.squares = 0  # of the blocks' bytes, summed
        self.blocks: list[StoredBlock] = []
        self._key = key
        self._place: dict[float, int] = {}  # each block's index, by its luck, which is unique
        self._heap: list[tuple[float, float]] = []  # may name blocks that have gone

    def __contains__(self, block: StoredBlock) -> bool:
        return block.luck in self._place

    def add(self, block: StoredBlock) -> None:
        self._place[block.luck] = len(self.blocks)
        self.blocks.append(block)
        self.nbytes += block.nbytes
        self.squares += block.nbytes**2
        heapq.heappush(self._heap, (-self._key(block), block.luck))
        if len(self._heap) > 2 * len(self.blocks) + 64:
            self._heap = sorted((-self._key(kept), kept.luck) for kept in self.blocks)

    def remove(self, block: StoredBlock) -> None:
        place, last = self._place.pop(block.luck), self.blocks.pop()
        self.nbytes -= block.nbytes
        self.squares -= block.nbytes**2
        if last is not block:
            self.blocks[place], self._place[last.luck] = last, place

    def overflow(self) -> Iterator[StoredBlock]:
        """The blocks that must go, each to be removed before the next is named. One always fits."""
        while self.nbytes > self.capacity and len(self.blocks) > 1:
            _, luck = heapq.heappop(self._heap)
            if luck in self._place:
                yield self.blocks[self._place[luck]]


class Reservoir(BlockPool):
    """The blocks that have seen samples. Those samples, laid end to end, make a circle to draw from."""

    def __init__(self, capacity: float) -> None:
        super().__init__(capacity, lambda block: block.luck)
        self._counts = array("q")  # of seen samples, in the order of `blocks`
        self._ranks = array("H")  # likewise. Sixteen bits are sorted in linear time.
        self.samples = 0  # the counts' sum

    def note_seen(self, block: StoredBlock, lo: int, hi: int) -> None:
        if block not in self:  # what was seen of it before has been let go
            block.seen = []
            self.add(block)
            self._counts.append(0)
            self._ranks.append(block.span.put.rank % (1 << 16))
        self._counts[self._place[block.luck]] += hi - lo
        self.samples += hi - lo
        if block.seen and block.seen[-1][1] == lo:
            lo = block.seen.pop()[0]
        block.seen.append((lo, hi))

    def remove(self, block: StoredBlock) -> None:
        self.samples -= self._counts[self._place[block.luck]]
        for column in self._counts, self._ranks:
            column[self._place[block.luck]] = column[-1]
            column.pop()
        super().remove(block)

    def draw(self, wanted: int, schemas: dict[str, bytes], random: Random) -> list[Draw]:
        """Cut the circle into equal arcs and take some, so that each sample has the same chance.

        The circle is in order of rank, and the arcs are evenly spaced, so that each batch has the whole mix.
        """
        if not wanted or not self.blocks:
            return []
        stride = -(-len(self.blocks) // max(MOST_WEIGHED, 2 * wanted))
        first = random.randrange(stride)
        order = np.frombuffer(self._ranks, np.uint16)[first::stride].argsort(kind="stable")
        ends = np.frombuffer(self._counts, np.int64)[first::stride][order].cumsum().data
        total, each = ends[-1], -(-wanted // MIX)
        turn, arcs = random.randrange(total), range(0, total, each)
        needed = -(-wanted // each)
        spaced = [arcs[number * len(arcs) // needed] for number in range(needed)]
        spares = random.sample(arcs, min(len(arcs), 3 * MIX))  # in case of misfits
        draws = []
        for at in dict.fromkeys(spaced + spares):
            stop = min(at + each, total)
            while wanted and at < stop:
                point = (at + turn) % total
                place = bisect_right(ends, point)
                block = self.blocks[first + int(order[place]) * stride]
                lo, hi = _run_from(block.seen, ends[place] - point)
                count = min(hi - lo, stop - at, wanted)
                at += count
                if fits(block, schemas):
                    draws.append(Draw(block, lo, lo + count, False))
                    wanted -= count
            if not wanted:
                break
        return draws


class ReplayBuffer:
    def __init__(self, config: Config, random: Random, drop: Callable[[Draw, Reason], None]) -> None:
        usual = divide_trainer_node(config, USUAL_NODE_BYTES, Models())  # until `resize`
        self._config, self._random, self._drop = config, random, drop
        self._unseen = BlockPool(usual.unseen_bytes, lambda block: block.priority)
        self._order: DrawOrder[StoredBlock] = DrawOrder(random)  # those of them that are not open
        self._backlog_after_s = 0.0
        self._thresholds, self._sievings = Thresholds(), 0
        self._first_steps: dict[int, int] = {}  # by rank: the first that came here
        self._reservoir = Reservoir(usual.reservoir_bytes)
        # The blocks that are being drawn from, with their sizes. They are few, so that few are half used.
        self._open: dict[StoredBlock, int] = {}
        self.ready = 0  # unseen samples that can be drawn
        self.served = 0  # unseen samples in batches whose fate is not known yet
        self.evicted_bytes = 0
        self.used = 0  # fresh samples, ever
        self.used_bytes = 0.0  # and their bytes
        self._ready_bytes = 0.0
        self.schemas: dict[str, bytes] = {}

    @property
    def capacity(self) -> float:
        return self._unseen.capacity

    @property
    def nbytes(self) -> int:
        return self._unseen.nbytes + self._reservoir.nbytes

    @property
    def fill(self) -> float:
        return self._unseen.nbytes / self._unseen.capacity

    @property
    def ready_bytes(self) -> float:
        """The bytes of the samples in `ready`. Unlike `fill`, it leaves out what has been drawn."""
        return max(0.0, self._ready_bytes) if self.ready else 0.0

    @property
    def blocks(self) -> int:
        return len(self._unseen.blocks)

    @property
    def payload(self) -> float:
        """The share of `fill` that is not overhead."""
        return 1 - BLOCK_OVERHEAD_BYTES * len(self._unseen.blocks) / max(1, self._unseen.nbytes)

    @property
    def grain(self) -> float:
        """The size of the block that an unseen byte is in, on average, as a share of the buffer."""
        return self._unseen.squares / max(1, self._unseen.nbytes) / self._unseen.capacity

    @property
    def seen(self) -> int:
        """The samples in the reservoir."""
        return self._reservoir.samples

    @property
    def reservoir_fill(self) -> float:
        return self._reservoir.nbytes / self._reservoir.capacity

    def add(
        self,
        span: Span,
        columns: Columns,
        hop: int,
        born: float,
        chance: float = 1.0,
        died: tuple[Death, ...] = (),
    ) -> None:
        put, random = span.put, self._random.random
        weight = self._config.drops.weight(put.rank, put.kind)
        block = StoredBlock(
            span, columns, hop, born, (1 - random()) * chance / weight, random(), [(0, len(span))]
        )
        block.chance, block.weight, block.thinnings = chance, weight, self._thresholds.count
        block.deaths = died
        self.schemas[put.kind] = columns.schema
        self._first_steps.setdefault(put.rank, put.step)
        self._count_ready(block, len(span))
        self._add_unseen(block)

    def resize(self, unseen_bytes: float, reservoir_bytes: float) -> None:
        self._unseen.capacity, self._reservoir.capacity = unseen_bytes, reservoir_bytes
        self._evict_overflow()
        for block in self._reservoir.overflow():
            self._reservoir.remove(block)

    def hurry(self, born_before: float) -> None:
        """From now on, samples that were put before this time are drawn ahead of the others."""
        self._backlog_after_s = 0.0
        self._order.set_overdue(born_before, last=False)
        for block in self._open:
            if block.born < born_before:
                self._open[block] = HURRIED * len(block.span)

    def postpone(self, now: float, after_s: float) -> None:
        """From now on, samples that have waited this long are the backlog, and are drawn after the others."""
        self._backlog_after_s = after_s
        self._order.set_overdue(now - after_s, last=True)
        if self._order.has_only_postponed and all(map(self._is_overdue, self._open)):
            return  # there is nothing to make way for
        for block in list(filter(self._is_overdue, self._open)):
            # A small one has a while to be used up, or those that join the backlog soonest would lose most.
            if len(block.span) <= MIX and self._waits_from(block) > now - OPEN_GRACE * after_s:
                continue
            del self._open[block]
            self._order.add(block, block.span.put, self._waits_from(block))

    def thin_backlog_to(self, nbytes: float, place: int = 0, stagers: int = 1) -> None:
        """Leave a few samples of each step, to stand for the rest. This is one of so many stagers.

        That may be less than one a step here. If each stager rounded by its own luck, some steps would be
        stood for twice and others not at all. So all round by one draw, each shifted by its place, and
        together leave a whole number of each step. It is a power of two, so that they seldom disagree on it.
        """
        blocks = sorted(filter(self._is_overdue, self._unseen.blocks), key=lambda block: block.born)
        total = sum(block.bytes_of(_unseen_in(block)) for block in blocks)
        if total <= nbytes:
            return
        share = nbytes / total
        self._sievings += 1  # a sample that passes twice must have had two draws
        for number, own in self._stretches(blocks, stagers * share * sum(map(_unseen_in, blocks))).items():
            samples = sum(map(_unseen_in, own))
            left_by_all = 1 << int(log2(max(1.0, stagers * share * samples)))
            draw = Random(f"{self._config.run.seed} {self._sievings} {number}").random()
            phase = (draw + place / stagers) % 1
            self._sift(own, Sieve(left_by_all / stagers / samples, self._random, phase))

    def _stretches(self, blocks: list[StoredBlock], most: float) -> dict[int, list[StoredBlock]]:
        """By step, or by several if they are too many. Ranks may have begun at different steps."""
        steps = [abs(block.span.put.step - self._first_steps[block.span.put.rank]) for block in blocks]
        distinct, shift = set(steps), 0
        while len({step >> shift for step in distinct}) > max(1.0, most):
            shift += 1
        stretches = defaultdict(list)
        for block, step in zip(blocks, steps, strict=True):
            stretches[step >> shift].append(block)
        return stretches

    def _sift(self, blocks: list[StoredBlock], sieve: Sieve) -> None:
        random = self._random.random
        for block in blocks:
            chance, kept = sieve.share * self._chance(block), []
            for draw in self._empty(block):
                through, caught = sieve.split(draw.lo, draw.hi)
                kept += through
                for lo, hi in caught:
                    self._drop(replace(draw, lo=lo, hi=hi), Reason.BUFFER_FULL)
            if kept:  # as a block apart, since what is out in batches keeps the chance that it had
                left = replace(block, unseen=kept, seen=[], used=0, stands_for=0.0, luck=random())
                left.chance, left.thinnings = chance, self._thresholds.count
                left.priority = (1 - random()) * chance / block.weight
                self._count_ready(left, sum(hi - lo for lo, hi in kept))
                self._add_unseen(left)

    def thin_to(self, nbytes: float) -> None:
        """Drop unseen blocks at random, so that about this much is left."""
        if self.ready_bytes <= nbytes:
            return
        blocks = list(self._unseen.blocks)
        sizes = np.array([block.bytes_of(_unseen_in(block)) for block in blocks])
        bounds = np.array([self._chance(block) / block.weight for block in blocks])
        threshold = threshold_for(nbytes, sizes, bounds)
        self._thresholds.add(threshold)
        for block in blocks:
            if block.priority >= threshold:
                self._evict(block)

    def fresh_in(self, size: int) -> int:
        """How many of a batch's samples should be fresh."""
        return max(1, size - round(size * self._config.training.replay_share))

    def draw(self, size: int, fill: bool = False) -> list[Draw]:
        """A batch, in which each kind has a single schema.

        If fresh samples are short it is smaller, or with `fill` has replayed ones in their place.
        """
        schemas: dict[str, bytes] = {}
        wanted = self.fresh_in(size)
        draws = self._draw_fresh(wanted, schemas)
        fresh = _count(draws)
        replayed = size - fresh if fill else (size - wanted) * fresh // wanted
        draws += self._reservoir.draw(replayed, schemas, self._random)
        # While there is little to replay the batch is short, but not of one sample: BatchNorm refuses that.
        return draws + self._draw_fresh(max(0, min(2, size) - _count(draws)), schemas)

    def mark_used(self, draws: list[Draw], version: int) -> None:
        for draw in self._settle(draws):
            block, count = draw.block, draw.hi - draw.lo
            block.used_in, block.used = version, block.used + count
            block.stands_for += count / draw.chance
            self.used += count
            self.used_bytes += block.bytes_of(count)
            if self._config.training.replay_share:
                self._reservoir.note_seen(draw.block, draw.lo, draw.hi)
        for block in self._reservoir.overflow():
            self._reservoir.remove(block)

    def forget_used_after(self, version: int) -> None:
        """Forget the samples that were used after this version, which the ledger now calls rolled back."""
        for block in [block for block in self._reservoir.blocks if block.used_in > version]:
            self._reservoir.remove(block)

    def give_back(self, draws: list[Draw]) -> None:
        for draw in self._settle(draws):
            block = draw.block
            if block.priority >= self._thresholds.lowest_since(block.thinnings):
                self._drop(draw, Reason.BUFFER_FULL)  # its block was evicted meanwhile, or would have been
                continue
            block.unseen.append((draw.lo, draw.hi))
            self._count_ready(block, draw.hi - draw.lo)
            self._add_unseen(block)

    def take_again(self, draw: Draw) -> bool:
        """Draw exactly what was given back a moment ago. False if those samples are no longer to be had."""
        block = draw.block
        if not draw.fresh:
            return block in self._reservoir and any(lo <= draw.lo and draw.hi <= hi for lo, hi in block.seen)
        if (draw.lo, draw.hi) not in block.unseen:
            return False
        block.unseen.remove((draw.lo, draw.hi))
        block.unseen.append((draw.lo, draw.hi))
        draw.fresh_chance = self._take(block, draw.hi - draw.lo).fresh_chance
        return True

    def discard(self, draws: list[Draw], reason: Reason) -> None:
        for draw in self._settle(draws):
            self._drop(draw, reason)

    def expire(self, now: float) -> None:
        if max_age_s := self._config.drops.max_age_s:
            self.drop_born_before(now - max_age_s, Reason.TOO_OLD)

    def note_death(self, draws: list[Draw], trainer: int) -> None:
        """These have been given back. A replayed sample keeps its fate, and is only replayed no more."""
        for draw in sorted(draws, key=lambda draw: draw.lo):
            block = draw.block
            for lo, hi, count in list(deaths.counts(block.deaths, draw.lo, draw.hi)):
                # A batch that was taken back from several trainers in turn dies with them all, undivided.
                if count < deaths.SERVED_APART or draw.is_apart or not draw.fresh:
                    block.deaths = deaths.noted(block.deaths, Death(lo, hi, trainer))
            if all(count < deaths.FATAL for _, _, count in deaths.counts(block.deaths, draw.lo, draw.hi)):
                continue
            if draw.fresh and block in self._unseen:
                self._drop_fatal(block)
            elif not draw.fresh and block in self._reservoir:
                self._reservoir.remove(block)

    def _drop_fatal(self, block: StoredBlock) -> None:
        ranges, block.unseen = block.unseen, []
        for lo, hi, count in (piece for each in ranges for piece in deaths.counts(block.deaths, *each)):
            if count < deaths.FATAL:
                block.unseen.append((lo, hi))
            else:
                self._count_ready(block, lo - hi)
                self._drop(Draw(block, lo, hi, True), Reason.FATAL)
        if not block.unseen:
            self._empty(block)

    def drop_born_before(self, time: float, reason: Reason) -> None:
        for block in [block for block in self._unseen.blocks if block.born < time]:
            for draw in self._empty(block):
                self._drop(draw, reason)

    def surrender(self) -> list[Draw]:
        """Give up what is unseen of some block, for another stager to have."""
        return self._empty(self._random.choice(self._unseen.blocks))

    def _settle(self, draws: list[Draw]) -> list[Draw]:
        fresh = [draw for draw in draws if draw.fresh]
        self.served -= _count(fresh)
        return fresh

    def _add_unseen(self, block: StoredBlock) -> None:
        if block not in self._unseen:
            self._unseen.add(block)
            self._order.add(block, block.span.put, self._waits_from(block))
        self._evict_overflow()

    def _waits_from(self, block: StoredBlock) -> float:
        """What the drop policy favours joins the backlog that much later, and so is drawn more often."""
        return block.born + (block.weight - 1) * self._backlog_after_s

    def _is_overdue(self, block: StoredBlock) -> bool:
        return self._order.is_overdue(self._waits_from(block))

    def _evict_overflow(self) -> None:
        for worst in self._unseen.overflow():
            self.evicted_bytes += worst.nbytes
            self._thresholds.add(worst.priority)
            self._evict(worst)

    def _evict(self, block: StoredBlock) -> None:
        for draw in self._empty(block):
            self._drop(draw, Reason.BUFFER_FULL)

    def _chance(self, block: StoredBlock) -> float:
        return min(block.chance, block.weight * self._thresholds.lowest_since(block.thinnings))

    def _count_ready(self, block: StoredBlock, more: int) -> None:
        self.ready += more
        self._ready_bytes += block.bytes_of(more)

    def _empty(self, block: StoredBlock) -> list[Draw]:
        draws = [Draw(block, lo, hi, True, self._chance(block)) for lo, hi in block.unseen]
        block.unseen = []
        self._count_ready(block, -_count(draws))
        self._unseen.remove(block)
        self._order.discard(block)
        self._open.pop(block, None)
        return draws

    def _draw_fresh(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        """Draw from the open blocks in proportion to their sizes, so that all wait about as long."""
        draws: list[Draw] = []
        while wanted and self.ready:
            self._open_more()
            sizes = [(block, size) for block, size in self._open.items() if fits(block, schemas)]
            if not sizes:
                break
            self._open[sizes[0][0]] = self._open.pop(sizes[0][0])  # the first decides who fits: take turns
            sizes.sort(key=lambda each: each[0].span.put.rank)  # so that no region is rounded far
            asked, total = wanted, sum(size for _, size in sizes)
            owed = self._random.randrange(total)  # rounds each part up or down at the right odds
            for block, size in sizes:
                count, owed = divmod(owed + asked * size, total)
                if count:
                    draws.append(draw := self._take(block, count))
                    wanted -= draw.hi - draw.lo
        return draws

    def _open_more(self) -> None:
        """Small blocks count as fractions of one, or a batch could come from a single large block."""
        blocks, opened = self._unseen.blocks, self._open
        # Picking until enough are open ends on a large block. Among few, that would keep small ones waiting.
        sizes = [len(block.span) for block in blocks] if len(opened) < len(blocks) <= MOST_OPEN else [1]
        opens_all = max(sizes) > MIX * median_low(sizes)
        while len(opened) < min(MOST_OPEN, len(blocks)) and (
            opens_all or len(opened) < MIX or 2 * sum(opened.values()) < MIX * max(opened.values())
        ):
            if self._order.has_only_postponed and not all(map(self._is_overdue, opened)):
                break
            block = self._order.take()
            opened[block] = len(block.span)

    def _take(self, block: StoredBlock, most: int) -> Draw:
        lo, hi = block.unseen.pop()
        stop = min(hi, lo + most)
        self._count_ready(block, lo - stop)
        self.served += stop - lo
        if stop < hi:
            block.unseen.append((stop, hi))
        elif not block.unseen:
            self._empty(block)
        return Draw(block, lo, stop, True, self._chance(block))


def _run_from(ranges: list[tuple[int, int]], before_end: int) -> tuple[int, int]:
    """From the sample that is this far before the end of them all, to the end of its own range."""
    for lo, hi in reversed(ranges):
        if before_end <= hi - lo:
            break
        before_end -= hi - lo
    return hi - before_end, hi


def _unseen_in(block: StoredBlock) -> int:
    return sum(hi - lo for lo, hi in block.unseen)


def _count(draws: list[Draw]) -> int:
    return sum(draw.hi - draw.lo for draw in draws)


def fits(block: StoredBlock, schemas: dict[str, bytes]) -> bool:
    """Whether the block can join a batch with these schemas: ranks may disagree about a kind's shapes."""
    return schemas.setdefault(block.span.put.kind, block.columns.schema) == block.columns.schema
