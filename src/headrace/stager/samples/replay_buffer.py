"""The replay buffer: unseen samples, and a reservoir of seen ones, each bounded in bytes.

Both hold whole blocks. When the unseen part is full, or is thinned, the blocks with the worst priorities go
(see sampling.py), and are reported.
The reservoir is a uniform draw from the whole run (reservoir.py). A batch takes a few samples from each of
many blocks, in proportion to their sizes: a block may have one sample or thousands, and it is the samples
that must have equal chances.
"""

from collections.abc import Callable
from dataclasses import replace
from math import inf
from random import Random

import numpy as np

from headrace.core.columns import Columns
from headrace.core.config import Config
from headrace.core.eras import Use
from headrace.core.memory_budget import USUAL_NODE_BYTES, Models, divide_trainer_node
from headrace.core.messages.samples import Death
from headrace.core.records import Reason
from headrace.core.samples import Span
from headrace.stager.samples import deaths
from headrace.stager.samples.blocks import BLOCK_OVERHEAD_BYTES, BlockPool, Draw, StoredBlock
from headrace.stager.samples.replay_mix import ReplayMix
from headrace.stager.samples.replay_weights import ReplayWeights
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sampling import DrawnShares, Sieve, Thresholds, rounded, threshold_for
from headrace.stager.samples.shapes import ShapeIndex
from headrace.stager.samples.sifting import BacklogSieves
from headrace.stager.samples.sizes import Overflows
from headrace.stager.samples.undone import UndoneSamples
from headrace.stager.samples.unseen_queue import MIX, UnseenQueue

SPARED = 1e9  # a weight in the drop policy


class ReplayBuffer:
    def __init__(self, config: Config, random: Random, drop: Callable[[Draw, Reason], None]) -> None:
        usual = divide_trainer_node(config, USUAL_NODE_BYTES, Models())  # until `resize`
        self._config, self._random, self._report_drop = config, random, drop
        self._unseen = BlockPool(usual.unseen_bytes, lambda block: block.priority)
        self._shares, self._room = DrawnShares(), Overflows(self._unseen)
        self.queue, self._arrears = (UnseenQueue(random, self._shares, self._take) for _ in range(2))
        self._stalled_until, self._arrears_bytes = -inf, 0.0  # older samples are arrears: see arrears.py
        self.arrears_share = 0.0  # of the fresh samples in a batch
        self._weights = ReplayWeights(config.training.replay_share)
        self._thresholds, self._sieves = Thresholds(), BacklogSieves(config.run.seed, random)
        self._overflows = Thresholds()  # the same for arrears, which only lack of memory thins
        self.reservoir = Reservoir(Use.REPLAY, usual.reservoir_bytes, random)
        self.undone, self._reservoir_bytes = UndoneSamples(self.reservoir, MIX, random), usual.reservoir_bytes
        self._mix = ReplayMix(self.reservoir, self.undone, (self.queue, self._arrears), random)
        self._replays_owed = 0.0  # for batches that replays did not fit; negative after one of replays alone
        self.ready = 0  # unseen samples that can be drawn
        self.shapes = ShapeIndex()  # of those
        self.served = 0  # unseen samples in batches whose fate is not known yet
        self.evicted_bytes = 0
        self.used = 0  # fresh samples, ever
        self.used_bytes = 0.0  # and their bytes. Of a shortlist's, which are fresh by fits, their due share.
        self._ready_bytes = 0.0
        self.schemas: dict[str, bytes] = {}

    @property
    def capacity(self) -> float:
        return self._unseen.capacity

    @property
    def nbytes(self) -> int:
        return self._unseen.nbytes + self.reservoir.nbytes + self.undone.nbytes

    @property
    def fill(self) -> float:
        return self._unseen.nbytes / self._unseen.capacity

    @property
    def ready_bytes(self) -> float:
        """The bytes of the samples in `ready`. Unlike `fill`, it leaves out what has been drawn."""
        return max(0.0, self._ready_bytes) if self.ready else 0.0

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
        return 1 - BLOCK_OVERHEAD_BYTES * len(self._unseen.blocks) / max(1, self._unseen.nbytes)

    @property
    def grain(self) -> float:
        """The size of the block that an unseen byte is in, on average, as a share of the buffer."""
        return self._unseen.squares / max(1, self._unseen.nbytes) / self._unseen.capacity

    @property
    def seen(self) -> int:
        """The samples that can take a replay's place."""
        return self.reservoir.samples + self.undone.samples

    @property
    def reservoir_fill(self) -> float:
        return (self.reservoir.nbytes + self.undone.nbytes) / self._reservoir_bytes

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
        self._sieves.note_arrival(put)
        self._shares.note_arrival(put, len(span))
        self._room.note_arrival(block)
        self._weights.note_held(born, len(span), chance, weight)
        self._count_ready(block, len(span))
        self._add_unseen(block)

    def resize(self, unseen_bytes: float, reservoir_bytes: float) -> None:
        self._unseen.capacity, self._reservoir_bytes = unseen_bytes, reservoir_bytes
        self._evict_overflow()
        self.undone.shrink(reservoir_bytes)
        self._shrink_reservoir()

    def _shrink_reservoir(self) -> None:
        self.reservoir.capacity = max(1.0, self._reservoir_bytes - self.undone.nbytes)
        self.reservoir.shrink()

    def set_apart(self, now: float) -> None:
        """All that has been put so far is in arrears."""
        blocks = [block for block in self.queue if block.born <= now]
        for block in blocks:
            block.chance, block.thinnings = self._chance(block), self._thresholds.count
        self._stalled_until = now
        for block in blocks:
            self.queue.remove(block)
            self._arrears.add(block)
            self._arrears_bytes += block.bytes_of(block.waiting)

    def thin_arrears_to(self, nbytes: float) -> None:
        """Leave the same share of each step, to stand for the rest."""
        blocks = sorted((each for each in self._arrears if not each.is_sifted), key=lambda each: each.born)
        if (total := sum(block.bytes_of(block.waiting) for block in blocks)) > nbytes:
            self._sift(blocks, Sieve(nbytes / total, self._random))

    def reweigh(self, backlog_before: float | None) -> None:
        """Under overload, give the time of the latest put that has joined the backlog, or minus infinity."""
        before = None if backlog_before is None else max(backlog_before, self._stalled_until)
        self.reservoir.reweigh(self._weights.weigh(before), self._weights.has_lost, self._weights.loads)

    def thin_backlog_to(self, nbytes: float, place: int = 0, stagers: int = 1) -> None:
        """Leave a few samples of each step, to stand for the rest. This is one of so many stagers."""
        backlog = (block for block in self.queue if self.queue.is_overdue(block) and not block.is_sifted)
        blocks = sorted(backlog, key=lambda block: block.born)
        if (total := sum(block.bytes_of(block.waiting) for block in blocks)) > nbytes:
            for own, sieve in self._sieves.for_share(blocks, nbytes / total, place, stagers):
                self._sift(own, sieve)

    def _sift(self, blocks: list[StoredBlock], sieve: Sieve) -> None:
        random = self._random.random
        for block in blocks:
            chance, kept = sieve.share * self._chance(block), []
            for draw in self._empty(block):
                through, caught = sieve.split(draw.lo, draw.hi)
                kept += through
                for lo, hi in caught:
                    self._drop(replace(draw, lo=lo, hi=hi), Reason.THINNED)
            if kept:  # as a block apart, since what is out in batches keeps the chance that it had
                left = replace(block, unseen=kept, seen=[], used=0, stands_for=0.0, luck=random())
                left.chance, left.thinnings, left.is_sifted = chance, self._thresholds.count, True
                left.priority = (1 - random()) * chance / block.weight
                self._count_ready(left, sum(hi - lo for lo, hi in kept))
                self._add_unseen(left)

    def thin_to(self, nbytes: float) -> None:
        """Drop unseen blocks at random, so that about this much is left beside arrears and spared ones."""
        if self.ready_bytes - self.arrears_bytes <= nbytes or not self.queue:
            return
        blocks = [block for block in self.queue if block.weight != SPARED]
        sizes = np.array([block.bytes_of(block.waiting) for block in blocks])
        if sizes.sum() <= nbytes:
            return
        bounds = np.array([self._chance(block) / block.weight for block in blocks])
        threshold = threshold_for(nbytes, sizes, bounds)
        self._thresholds.add(threshold)
        self._overflows.add(inf)
        for block in blocks:
            if block.priority >= threshold:
                self._evict(block, Reason.THINNED)

    def fresh_in(self, size: int) -> int:
        """How many fresh samples must wait for a batch of this size to be whole."""
        return size - int(size * self._config.training.replay_share)

    def draw(self, size: int, fill: bool = False, form: dict[str, bytes] | None = None) -> list[Draw]:
        """A batch, in which each kind has a single schema. Its fresh samples have those in `form`.

        Its replays are `replay_share` of it, rounded up or down at the right odds.
        If fresh samples are short it is smaller, or with `fill` has replayed ones in their place.
        """
        schemas = dict(form or {})
        share = self._config.training.replay_share
        if draws := self._mix.own_batch(size, 1.0 if fill else share):
            self._replays_owed -= 0 if fill else (1 - share) * _count(draws)
            return draws
        due = rounded(self._random, max(0.0, size * share + self._replays_owed))
        ahead = max(0.0, -size * share - self._replays_owed)
        replays = min(size, due)
        if replays == size > self.seen:  # a batch with nothing fresh must at least be whole
            replays -= 1
        draws = self._draw_fresh(size - replays, schemas)
        if (fresh := _count(draws)) < size - replays:
            replays = (
                size - fresh
                if fill
                else min(size - fresh, rounded(self._random, fresh * share / (1 - share)))
            )
        draws += self._mix.draw(replays, size, schemas)
        replayed = _count(draws) - fresh
        # While there is little to replay the batch is short, but not of one sample: BatchNorm refuses that.
        draws += self._draw_fresh(max(0, min(2, size) - _count(draws)), schemas)
        if _count(draws) == replayed == 1 < size and not draws[0].is_redone and self.reservoir.reshaped_kinds:
            replayed = _count(draws := self.reservoir.draw_shape(draws[0].block.shape, 2, MIX) or draws)
        if replayed < min(replays, self.seen):
            # Its share is of what it has, not of `size`, or misfits could keep fresh samples out for ever.
            self._replays_owed = due - share * (size - _count(draws)) - replayed
        else:
            self._replays_owed = max(0, due - size) - ahead - max(0, replayed - replays) * (1 - share)
        return draws

    def top_up(self, draws: list[Draw], size: int) -> list[Draw]:
        """Makes a batch up to this size with other samples of its shapes, as far as there are any."""
        schemas = dict(draw.block.shape for draw in reversed(draws))  # the first of each kind decides
        while more := self._draw_fresh(max(0, size - _count(draws)), schemas):
            draws = draws + more
        return self._mix.top_up(draws, size, schemas)

    def mark_used(self, draws: list[Draw], version: int) -> None:
        era = self.reservoir.era_of(version)
        for draw in self._settle(draws) + [draw for draw in draws if draw.is_redone]:
            block, count = draw.block, draw.hi - draw.lo
            if self._config.training.replay_share:
                block.uses.extend((version, draw.lo, draw.hi))
                self.reservoir.note_seen(
                    block, draw.lo, draw.hi, era if draw.fresh else block.era, draw.fresh
                )
            block.used_in, self.used = version, self.used + count
            if draw.fresh:
                block.used += count
                block.stands_for += count / draw.chance
        for draw in draws:
            share = 1 - self._config.training.replay_share if draw.passed_over else draw.fresh
            self.used_bytes += share * draw.block.bytes_of(draw.hi - draw.lo)
        self._shrink_reservoir()

    def forget_used_after(self, version: int, is_sure: bool = True) -> None:
        """Forget the uses after this version, which the ledger now calls rolled back: see undone.py."""
        self.undone.erase_after(version, is_sure)

    def give_back(self, draws: list[Draw]) -> None:
        for draw in draws:
            if draw.is_redone:
                self.undone.put(draw.block, [(draw.lo, draw.hi)])
        for draw in self._settle(draws):
            block = draw.block
            if block.priority >= self._threshold(block):  # it was evicted meanwhile, or would have been
                was_full = block.priority >= self._overflows.lowest_since(block.thinnings)
                self._drop(draw, Reason.BUFFER_FULL if was_full else Reason.THINNED)
                continue
            block.unseen.append((draw.lo, draw.hi))
            self._count_ready(block, draw.hi - draw.lo)
            self._add_unseen(block)

    def owe_replays(self, samples: int) -> None:
        """So many that were drawn will not be served."""
        self._replays_owed += samples * (1 - self._config.training.replay_share)

    def spare(self, draw: Draw) -> Draw:
        """For a draw that is to be given back and taken again: no thinning takes it, if it is a whole block.

        Large samples wait longest on a shortlist, and would otherwise be dropped more often than small ones.
        """
        block = draw.block
        if not draw.fresh or len(block.span) > 1 or block.weight == SPARED:
            return draw
        spared = replace(block, chance=draw.chance, weight=SPARED, luck=self._random.random(), unseen=[])
        spared.priority, spared.thinnings = spared.luck * draw.chance / SPARED, self._thresholds.count
        return replace(draw, block=spared)

    def take_again(self, draw: Draw) -> bool:
        """Draw exactly what was given back a moment ago. False if those samples are no longer to be had."""
        block = draw.block
        if draw.is_redone:
            return self.undone.take_again(draw)
        if not draw.fresh:
            return block in self.reservoir and any(lo <= draw.lo and draw.hi <= hi for lo, hi in block.seen)
        if (draw.lo, draw.hi) not in block.unseen:
            return False
        block.unseen.remove((draw.lo, draw.hi))
        block.unseen.append((draw.lo, draw.hi))
        draw.fresh_chance = self._take(block, draw.hi - draw.lo).fresh_chance
        return True

    def discard(self, draws: list[Draw], reason: Reason) -> None:
        for draw in draws:
            if draw.is_redone:
                self.undone.set_aside(draw)
        for draw in self._settle(draws):
            self._drop(draw, reason)

    def expire(self, now: float) -> None:
        if max_age_s := self._config.drops.max_age_s:
            self.drop_born_before(now - max_age_s, Reason.TOO_OLD)

    def note_death(self, draws: list[Draw], trainer: int) -> None:
        """These have been given back. A replayed sample keeps its fate, and is only replayed no more."""
        for draw in sorted(draws, key=lambda draw: draw.lo):
            block = draw.block
            _count_death(draw, trainer)
            self.queue.note_death(block)
            if all(count < deaths.FATAL for _, _, count in deaths.counts(block.deaths, draw.lo, draw.hi)):
                continue
            if draw.fresh and block in self._unseen:
                self._drop_fatal(block)
            elif draw.is_redone:
                self.undone.set_aside(draw)
            elif not draw.fresh and block in self.reservoir:
                self.reservoir.remove(block)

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
            self._evict(block, reason)

    def surrender(self, with_arrears: bool = True) -> list[Draw]:
        """Give up what is unseen of some block, for another stager to have."""
        block = self._random.choice(self._unseen.blocks)
        if self.queue and not with_arrears and block.born <= self._stalled_until:
            block = self.queue.pick()
        weight = self._config.drops.weight(block.span.put.rank, block.span.put.kind)
        self._weights.note_held(block.born, -block.waiting, self._chance(block), weight)
        return self._empty(block)

    def _settle(self, draws: list[Draw]) -> list[Draw]:
        fresh = [draw for draw in draws if draw.fresh]
        self.served -= _count(fresh)
        return fresh

    def _add_unseen(self, block: StoredBlock) -> None:
        if block not in self._unseen:
            self._unseen.add(block)
            self._queue_of(block).add(block)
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
        heeded = self._overflows if block.born <= self._stalled_until else self._thresholds
        return heeded.lowest_since(block.thinnings)

    def _chance(self, block: StoredBlock) -> float:
        return min(block.chance, block.weight * self._threshold(block))

    def _count_ready(self, block: StoredBlock, more: int) -> None:
        self.ready += more
        self.shapes.note(block, more)
        self._shares.note_waiting(block.span.put, more)
        self._weights.note_waiting(block.born, more)
        self._ready_bytes += block.bytes_of(more)
        self._arrears_bytes += block.bytes_of(more) if block.born <= self._stalled_until else 0.0

    def _empty(self, block: StoredBlock) -> list[Draw]:
        draws = [Draw(block, lo, hi, True, self._chance(block)) for lo, hi in block.unseen]
        block.unseen = []
        self._count_ready(block, -_count(draws))
        self._unseen.remove(block)
        self._queue_of(block).remove(block)
        return draws

    def _draw_fresh(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        owed = rounded(self._random, wanted * self.arrears_share) if self._arrears else 0
        draws = self._arrears.draw(owed, schemas)
        for queue in self.queue, self._arrears:
            draws += queue.draw(wanted - _count(draws), schemas)
        return draws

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


def _count_death(draw: Draw, trainer: int) -> None:
    block = draw.block
    for lo, hi, count in list(deaths.counts(block.deaths, draw.lo, draw.hi)):
        # A batch that was taken back from several trainers in turn dies with them all, undivided.
        if count < deaths.SERVED_APART or draw.is_apart or not draw.fresh:
            block.deaths = deaths.noted(block.deaths, Death(lo, hi, trainer))


def _count(draws: list[Draw]) -> int:
    return sum(draw.hi - draw.lo for draw in draws)
