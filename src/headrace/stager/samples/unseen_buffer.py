"""The unseen part of the replay buffer: whole blocks, bounded in bytes.

When it is full, or is thinned, the blocks with the worst priorities go (see sampling.py), and are reported.
To drop some hundred thousand takes seconds, in which a silent stager would be declared lost. So such work is
a *chore*, of which a few hundred blocks are done at a time.
"""

from array import array
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import replace
from heapq import nsmallest
from itertools import islice
from math import inf
from random import Random

import numpy as np

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Columns
from headrace.core.messages.samples import Death
from headrace.core.samples import Span
from headrace.core.settings.config import Config
from headrace.core.settings.memory_budget import USUAL_NODE_BYTES, Models, divide_trainer_node
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.stored.records import Reason
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import (
    BLOCK_OVERHEAD_BYTES,
    BlockPool,
    Draw,
    StoredBlock,
    count_in,
    count_of,
)
from headrace.stager.samples.chores import BLOCKS_A_TURN, Chore, walk
from headrace.stager.samples.fatal_puts import FatalPuts
from headrace.stager.samples.replay_weights import ReplayWeights
from headrace.stager.samples.sampling import DrawnShares, Thresholds, rounded, threshold_for
from headrace.stager.samples.shapes import ShapeIndex
from headrace.stager.samples.sifting import BacklogSieves
from headrace.stager.samples.sizes import Overflows
from headrace.stager.samples.unseen_queue import UnseenQueue

SPARED = 1e9  # a weight in the drop policy
SET_APART_A_TURN = 4096  # each turn of that searches all blocks

Size = Callable[[StoredBlock], float]  # of what is unseen of a block, in the unit of a thinning's amount


def in_samples(block: StoredBlock) -> float:
    return block.waiting


def in_bytes(block: StoredBlock) -> float:
    return block.bytes_of(block.waiting)


class UnseenBuffer:
    def __init__(self, config: Config, random: Random, drop: Callable[[Draw, Reason], None]) -> None:
        usual = divide_trainer_node(config, USUAL_NODE_BYTES, Models())  # until `resize`
        self._config, self._random, self._report_drop = config, random, drop
        self._unseen = BlockPool(usual.unseen_bytes, lambda block: block.priority)
        self._shares, self._room = DrawnShares(), Overflows(self._unseen)
        self.queue, self._arrears = (UnseenQueue(random, self._shares, self._take) for _ in range(2))
        self._stalled_until, self._arrears_bytes = -inf, 0.0  # older samples are arrears: see arrears.py
        self.arrears = 0  # of `ready`
        self.arrears_share = 0.0  # of the fresh samples in a batch
        self._weights = ReplayWeights(config.training.replay_share)
        self._sieves = BacklogSieves(config.run.seed, random, self._chance)
        self._thresholds = Thresholds()
        self._overflows = Thresholds()  # the same for arrears and sifted blocks, which only overflows thin
        self.ready = 0  # unseen samples that can be drawn
        self.shapes = ShapeIndex()  # of those
        self.served = 0  # unseen samples in batches whose fate is not known yet
        self.evicted_bytes = self._index_bytes = 0
        self._ready_bytes = self._last_sample_bytes = 0.0
        self.schemas: dict[str, bytes] = {}
        self.fatal_puts = FatalPuts(config.simulation.member_of)
        self._forgotten = ForgottenSteps()
        self._chores: deque[Chore] = deque()

    @property
    def capacity(self) -> float:
        return self._unseen.capacity

    @property
    def unseen_bytes(self) -> int:
        return self._unseen.nbytes

    @property
    def fill(self) -> float:
        return self._unseen.nbytes / self._unseen.capacity

    @property
    def ready_bytes(self) -> float:
        """The bytes of the samples in `ready`. Unlike `fill`, it leaves out what has been drawn."""
        return max(0.0, self._ready_bytes) if self.ready else 0.0

    @property
    def sample_bytes(self) -> float:
        """The mean of those in `ready`, or else of the last block that came. At least 1."""
        return max(1.0, self.ready_bytes / self.ready if self.ready else self._last_sample_bytes)

    @property
    def arrears_bytes(self) -> float:
        """Of `ready_bytes`."""
        return min(max(0.0, self._arrears_bytes), self.ready_bytes) if self._arrears else 0.0

    @property
    def blocks(self) -> int:
        return len(self._unseen.blocks)

    @property
    def payload(self) -> float:
        """The share of `fill` that is not overhead."""
        return 1 - (BLOCK_OVERHEAD_BYTES * self.blocks + self._index_bytes) / max(1, self._unseen.nbytes)

    @property
    def grain(self) -> float:
        """The size of the block that an unseen byte is in, on average, as a share of the buffer."""
        return self._unseen.squares / max(1, self._unseen.nbytes) / self._unseen.capacity

    def add(
        self,
        span: Span,
        columns: Columns,
        hop: int,
        born: float,
        chance: float = 1.0,
        died: tuple[Death, ...] = (),
        put_weight: int = 1,
        attempt: RankAttempt | None = None,
        failed: tuple[int, ...] | None = None,
    ) -> None:
        """`died` and `failed` come with a handover: see Block."""
        put, count, random = span.put, columns.count, self._random.random
        weight = self._config.drops.weight(put.rank, put.kind) * put_weight
        priority = (1 - random()) * chance / weight
        block = StoredBlock(span, columns, hop, born, priority, random(), [(0, count)])
        block.chance, block.weight, block.thinnings = chance, weight, self._thresholds.count
        block.deaths, block.put_weight, block.attempt = died, put_weight, attempt
        if (died or failed is not None) and not self.fatal_puts.is_fatal(block):
            self.fatal_puts.note_handed_over(block, failed)
            if self.fatal_puts.is_fatal(block):
                self._begin(self._evict_fatal())
        self.schemas[put.kind], self._last_sample_bytes = columns.schema, block.bytes_of(1)
        self._sieves.note_arrival(put)
        self.queue.note_arrival(block)
        self._shares.note_arrival(put, count)
        self._room.note_arrival(block)
        self._weights.note_held(born, count, chance, weight)
        self._count_ready(block, count)
        self._add_unseen(block)

    @property
    def is_busy(self) -> bool:
        """With a chore. Call `work` until it is not, and meanwhile draw nothing and begin no other."""
        return bool(self._chores)

    def work(self) -> None:
        while self._chores and len(list(islice(self._chores[0], BLOCKS_A_TURN))) < BLOCKS_A_TURN:
            self._chores.popleft()

    def _begin(self, chore: Chore) -> None:
        self._chores.append(chore)
        self.work()

    def set_apart(self, now: float) -> None:
        """All that has been put so far is in arrears."""
        self._begin(self._set_apart(now))

    def _set_apart(self, now: float) -> Chore:
        """A block's age says in which queue it is, so the oldest go first."""
        while True:
            births = nsmallest(SET_APART_A_TURN, (block.born for block in self.queue if block.born <= now))
            until = births[-1] if len(births) == SET_APART_A_TURN else now
            blocks = [block for block in self.queue if block.born <= until]
            for block in blocks:
                block.chance, block.thinnings = self._chance(block), self._thresholds.count
            self._stalled_until = until
            for block in blocks:
                self.queue.remove(block)
                self._arrears.add(block)
                self._arrears_bytes += block.bytes_of(block.waiting)
                self.arrears += block.waiting
            if until == now:
                return
            yield from [None] * BLOCKS_A_TURN

    def thin_arrears_to(self, amount: float, size: Size = in_bytes) -> None:
        """Leave the same share of each step, to stand for the rest."""
        self._begin(self._sift(self._arrears, amount, size))

    def thin_backlog_to(self, amount: float, place: int = 0, stagers: int = 1, size: Size = in_bytes) -> None:
        """Leave a few samples of each step, to stand for the rest. This is one of so many stagers."""
        self._begin(self._sift(filter(self.queue.is_overdue, self.queue), amount, size, place, stagers))

    def _sift(
        self, waiting: Iterable[StoredBlock], amount: float, size: Size, place: int = 0, stagers: int = 1
    ) -> Chore:
        blocks = sorted((block for block in waiting if not block.is_sifted), key=lambda block: block.born)
        if (total := sum(map(size, blocks))) <= amount:
            return
        random = self._random.random
        for block, sieve in self._sieves.for_share(blocks, amount / total, place, stagers):
            if block not in self._unseen:
                continue
            chance, kept = sieve.share * self._chance(block), []
            for draw in self._empty(block):
                through, caught = sieve.split(draw.lo, draw.hi)
                kept += through
                for lo, hi in caught:
                    self._drop(Draw(block, lo, hi, True, draw.fresh_chance), Reason.THINNED)
            if kept:  # as a block apart, since what is out in batches keeps the chance that it had
                left = replace(block, unseen=kept, seen=[], used=0, stands_for=0.0, luck=random())
                left.chance, left.thinnings, left.is_sifted = chance, self._thresholds.count, True
                left.priority = (1 - random()) * chance / block.weight
                self._count_ready(left, count_in(kept))
                self._add_unseen(left)
            yield

    def thin_to(self, amount: float, size: Size = in_bytes) -> None:
        """Drop unseen blocks at random, to about this much beside arrears, sifted and spared ones."""
        blocks = [block for block in self.queue if block.weight != SPARED and not block.is_sifted]
        sizes = np.array([size(block) for block in blocks], float)
        if sizes.sum() <= amount:
            return
        bounds = np.array([self._chance(block) / block.weight for block in blocks])
        threshold = threshold_for(amount, sizes, bounds)
        self._thresholds.add(threshold)
        self._overflows.add(inf)
        self._begin(self._evict_all([each for each in blocks if each.priority >= threshold], Reason.THINNED))

    def spare(self, draw: Draw, apart: bool = False) -> Draw:
        """For a draw that is to be given back and taken again: no thinning takes it, if it is a whole block.

        Large samples wait longest on a shortlist, and would otherwise be dropped more often than small ones.
        With `apart`, a part of a block becomes a block of its own, which counts as large as the whole.
        """
        block = draw.block
        if not draw.fresh or (len(block.span) > 1 and not apart) or block.weight == SPARED:
            return draw
        spared = replace(block, chance=draw.chance, weight=SPARED, luck=self._random.random(), unseen=[])
        spared.seen, spared.uses, spared.used, spared.stands_for = [], array("I"), 0, 0.0
        spared.priority, spared.thinnings = spared.luck * draw.chance / SPARED, self._thresholds.count
        return replace(draw, block=spared)

    def expire(self, now: float) -> None:
        if (max_age_s := self._config.drops.max_age_s) and not self.is_busy:
            self.drop_born_before(now - max_age_s, Reason.TOO_OLD)

    def _drop_fatal(self, block: StoredBlock) -> None:
        ranges, block.unseen = block.unseen, []
        for lo, hi, count in (piece for each in ranges for piece in deaths.counts(block.deaths, *each)):
            if count < deaths.FATAL:
                block.unseen.append((lo, hi))
            else:
                self._count_ready(block, lo - hi)
                self._drop(Draw(block, lo, hi, True), Reason.FATAL)
        if not block.unseen:
            self._remove(block)

    def _evict_fatal(self) -> Chore:
        for block in walk([self._unseen]):
            if block in self._unseen and self.fatal_puts.is_fatal(block):
                self._evict(block, Reason.FATAL_PUT)
            yield

    def forget(self, steps: ForgottenSteps) -> None:
        """It may be called during another chore."""
        self._forgotten = steps
        self._begin(self._evict_forgotten())

    def _evict_forgotten(self) -> Chore:
        for block in walk([self._unseen]):
            if block in self._unseen and block.is_in(self._forgotten):
                self._evict(block, Reason.FORGOTTEN)
            yield

    def drop_born_before(self, time: float, reason: Reason) -> None:
        self._begin(self._evict_all([block for block in self._unseen.blocks if block.born < time], reason))

    def _evict_all(self, blocks: list[StoredBlock], reason: Reason) -> Chore:
        for block in blocks:
            if block in self._unseen:
                self._evict(block, reason)
            yield

    def surrender(self, with_arrears: bool = True) -> list[Draw]:
        """Give up what is unseen of some block, for another stager to have."""
        block = self._random.choice(self._unseen.blocks)
        if self.queue and not with_arrears and block.born <= self._stalled_until:
            block = self.queue.pick()
        weight = self._config.drops.weight(block.span.put.rank, block.span.put.kind) * block.put_weight
        self._weights.note_held(block.born, -block.waiting, self._chance(block), weight)
        self._shares.note_arrival(block.span.put, -block.waiting)  # or they would count as drawn here
        return self._empty(block)

    def _add_unseen(self, block: StoredBlock) -> None:
        if block not in self._unseen:
            self._unseen.add(block)
            self._index_bytes += block.columns.index_bytes
            self._queue_of(block).add(block)
        if block.is_in(self._forgotten):
            self._evict(block, Reason.FORGOTTEN)
        elif self.fatal_puts.is_fatal(block):
            self._evict(block, Reason.FATAL_PUT)
        self._evict_overflow()

    def _queue_of(self, block: StoredBlock) -> UnseenQueue:
        return self._arrears if block.born <= self._stalled_until else self.queue

    def _evict_overflow(self) -> None:
        for worst in self._room.victims():
            self.evicted_bytes += worst.nbytes
            self._thresholds.add(worst.priority)
            self._overflows.add(worst.priority)
            self._evict(worst, Reason.BUFFER_FULL)

    def _evict(self, block: StoredBlock, reason: Reason) -> None:
        for draw in self._empty(block):
            self._drop(draw, reason)

    def _drop(self, draw: Draw, reason: Reason) -> None:
        # Only the survivors of a random thinning stand for the others. Nobody wants the rest made up for.
        if reason in (Reason.THINNED, Reason.BUFFER_FULL):
            self._weights.note_dropped(draw.block.born, draw.hi - draw.lo)
        self._report_drop(draw, reason)

    def _threshold(self, block: StoredBlock) -> float:
        heeded = self._overflows if block.is_sifted or block.born <= self._stalled_until else self._thresholds
        return heeded.lowest_since(block.thinnings)

    def _chance(self, block: StoredBlock) -> float:
        return min(block.chance, block.weight * self._threshold(block))

    def _count_ready(self, block: StoredBlock, more: int) -> None:
        self.ready += more
        self.shapes.note(block, more)
        self._shares.note_waiting(block.span.put, more)
        self._weights.note_waiting(block.born, more)
        self._ready_bytes += block.bytes_of(more)
        if block.born <= self._stalled_until:
            self._arrears_bytes += block.bytes_of(more)
            self.arrears += more

    def _empty(self, block: StoredBlock) -> list[Draw]:
        draws = [Draw(block, lo, hi, True, self._chance(block)) for lo, hi in block.unseen]
        self._count_ready(block, -block.waiting)
        block.unseen = []
        self._remove(block)
        return draws

    def _remove(self, block: StoredBlock) -> None:
        self._unseen.remove(block)
        self._index_bytes -= block.columns.index_bytes
        self._queue_of(block).remove(block)

    def draw_fresh(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        owed = rounded(self._random, wanted * self.arrears_share) if self._arrears else 0
        draws = self._arrears.draw(owed, schemas)
        for queue in self.queue, self._arrears:
            draws += queue.draw(wanted - count_of(draws), schemas)
        return draws

    def _take(self, block: StoredBlock, most: int) -> Draw:
        lo, hi = block.unseen.pop()
        stop = min(hi, lo + most)
        self._count_ready(block, lo - stop)
        self.served += stop - lo
        if stop < hi:
            block.unseen.append((stop, hi))
        elif not block.unseen:
            self._remove(block)
        return Draw(block, lo, stop, True, self._chance(block))
