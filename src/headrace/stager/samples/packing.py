"""Packs samples of unlike sizes into batches that all take the same time.

A batch that is only drawn is light or heavy by luck, and a round waits for the heaviest. So a stager keeps
a *pool* of samples that it has drawn, as fairly as ever, and picks each batch from that. All of the pool is
served in the end, so only the order changes. No batch passes its trainer's limits.

A *long* sample takes more than a batch's time by itself. It waits for a round in which other stagers serve
theirs (protocol/round/long_rounds.py). See journal/packing.md.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from headrace.core.messages.status import PackingStatus
from headrace.stager.samples.blocks import Draw, count_of

TOLERANCE = 0.03  # of a batch's time, since predictions err as much
POOL_BATCHES = 3  # the most that a pool holds, in samples
NEARLY_ALL = 0.9  # of the samples that were asked for
DRAWN_AT_ONCE = 0.5  # of a batch

# For each trainer.
DUE_AFTER = 6  # batches, after which a sample goes ahead of any that would fit better
LONG_DUE_AFTER, MOST_LONG = 24, 4  # batches, or samples that wait, after which a long round is called for
LONG_GRACE = 4  # more of either, after which a long sample goes in any round

PIECES = 64  # in a batch. Only those are weighed, so that no code runs for each sample of a large one.
MOST_SWAPS = 16
REMEMBERED_BATCHES = 20
# Of the mean size. A pool then gathers bytes, and runs short of samples instead, which leaves nobody idle.
LEAN = 0.93


class SampleSizes:
    """The mean and the spread of the sizes of the samples that were drawn lately."""

    def __init__(self) -> None:
        self.mean = 0.0  # bytes
        self._samples = self._drawn = self._squares = 0.0  # sums that fade

    def begin(self, mean: float, samples: float, batch_samples: float) -> None:
        """From so many that wait, which tell more than the first few draws."""
        self.mean, self._samples = mean, min(samples, REMEMBERED_BATCHES * batch_samples)

    def note(self, draws: list[Draw], batch_samples: float) -> None:
        if not (count := count_of(draws)):
            return
        sizes = [(draw.hi - draw.lo, draw.nbytes) for draw in draws]
        kept = math.exp(-count / (REMEMBERED_BATCHES * max(count, batch_samples)))
        self._samples = kept * self._samples + count
        self.mean += (sum(nbytes for _, nbytes in sizes) - count * self.mean) / self._samples
        self._drawn = kept * self._drawn + count
        self._squares = kept * self._squares + sum((nbytes - n * self.mean) ** 2 for n, nbytes in sizes)

    def spread(self, samples: float) -> float:
        """The standard deviation of the bytes of so many."""
        return math.sqrt(samples * self._squares / self._drawn) if self._drawn else 0.0


class Mould(NamedTuple):
    """What a batch is packed to."""

    trainers: int  # that take their batches from the pool
    usual: int  # samples
    most_samples: int
    aim_bytes: float  # with these it is full
    most_bytes: float
    long_bytes: float  # a sample with more is long
    predict_s: Callable[[float, float], float]  # from samples and bytes

    def has_room_for(self, samples: int, nbytes: int) -> bool:
        if samples > self.most_samples or nbytes > self.most_bytes:
            return False
        return samples <= self.usual or self._takes(samples, nbytes, self.most_bytes) <= 1 + TOLERANCE

    def is_full(self, samples: int, nbytes: int) -> bool:
        if samples > self.usual and self._takes(samples, nbytes, self.aim_bytes) >= 1 - TOLERANCE:
            return True
        least = NEARLY_ALL * self.usual if self.usual >= self.most_samples else 1
        return nbytes >= (1 - TOLERANCE) * self.aim_bytes and samples >= least

    def _takes(self, samples: int, nbytes: int, usual_bytes: float) -> float:
        """Its time over that of the usual count with those bytes. More samples may cost more."""
        return self.predict_s(samples, nbytes) / self.predict_s(self.usual, usual_bytes)


class _Piece(NamedTuple):
    draw: Draw
    samples: int
    nbytes: int


class Packer:
    def __init__(self) -> None:
        self.sizes = SampleSizes()
        self.long: list[Draw] = []  # those that the last batch left waiting, the oldest first
        self.status: PackingStatus | None = None  # None while batches are not packed

    def pack(
        self, pool: list[Draw], mould: Mould, more: Callable[[int, list[Draw]], list[Draw]], is_long_due: bool
    ) -> tuple[list[Draw], list[Draw]]:
        """A batch, and what is left of the pool, the oldest first. `more` draws so many beside these."""
        pieces = sorted(_pieces(pool, mould), key=lambda each: -each.draw.passed_over)
        while True:
            long = [each for each in pieces if each.nbytes > mould.long_bytes]
            usual = [each for each in pieces if each.nbytes <= mould.long_bytes]
            if long and (is_long_due or _has_waited([each.draw for each in long], mould, LONG_GRACE)):
                batch = long[:1]
                if usual or len(long) > 2 * MOST_LONG * mould.trainers:  # or else it needs a partner
                    break
            elif mould.is_full(*_totals(batch := _fill(usual, mould))):
                break
            if (drawn := _totals(usual)[0]) >= POOL_BATCHES * mould.usual:
                break
            wanted = max(mould.usual - drawn, math.ceil(DRAWN_AT_ONCE * mould.usual))
            # A long replay that is drawn again as it waits is served twice, or it would have too few turns.
            if not (others := more(wanted, [each.draw for each in usual])):
                if long and 2 * _totals(batch)[1] < mould.aim_bytes:  # it would idle instead
                    batch = long[:1]
                break
            pieces += _pieces(others, mould)
        if _totals(batch)[0] == 1:  # BatchNorm refuses one sample
            partners = (each for each in pieces if each.draw.span != batch[0].draw.span)
            batch += sorted(partners, key=lambda each: each.nbytes)[:1]
        served = set(map(id, batch))
        rest = [each for each in pieces if id(each) not in served]
        for each in rest:
            each.draw.passed_over += 1
        self.long = [each.draw for each in rest if each.nbytes > mould.long_bytes]
        self._report(mould)
        return _joined([each.draw for each in batch]), _joined([each.draw for each in rest])

    def _report(self, mould: Mould) -> None:
        long = self.long[: mould.trainers]
        self.status = PackingStatus(
            sample_bytes=LEAN * self.sizes.mean,
            long_s=max((mould.predict_s(1, each.nbytes) for each in long), default=0.0),
            long_share=len(long) / mould.trainers,
            is_due=bool(long) and _has_waited(self.long, mould, 0),
        )

    def close(self) -> None:
        self.long, self.status = [], None


def _has_waited(long: list[Draw], mould: Mould, grace: int) -> bool:
    waited, waiting = long[0].passed_over / mould.trainers, len(long) / mould.trainers
    return waited >= LONG_DUE_AFTER + grace or waiting >= MOST_LONG + grace


def _pieces(draws: list[Draw], mould: Mould) -> Iterator[_Piece]:
    """Runs of like counts, which can be swapped. A heavy run is halved, down to single samples."""
    grain = -(-mould.usual // PIECES)
    for draw in draws:
        ranges = [(lo, min(draw.hi, lo + grain)) for lo in reversed(range(draw.lo, draw.hi, grain))]
        while ranges:
            lo, hi = ranges.pop()
            piece = draw if (lo, hi) == (draw.lo, draw.hi) else replace(draw, lo=lo, hi=hi)
            nbytes = piece.nbytes
            if hi - lo > 1 and 8 * nbytes > min(mould.aim_bytes, mould.long_bytes):
                ranges += [((lo + hi) // 2, hi), (lo, (lo + hi) // 2)]
            else:
                yield _Piece(piece, hi - lo, nbytes)


def _totals(pieces: list[_Piece]) -> tuple[int, int]:
    return sum(each.samples for each in pieces), sum(each.nbytes for each in pieces)


def _fill(pool: list[_Piece], mould: Mould) -> list[_Piece]:
    """The oldest that the count allows, swapped until their bytes are right; and then whatever fits."""
    places = int(np.searchsorted(np.cumsum([each.samples for each in pool]), mould.most_samples, "right"))
    order = _swapped(pool, places, mould) if 0 < places < len(pool) else range(len(pool))
    batch: list[_Piece] = []
    samples = nbytes = 0
    for each in (pool[at] for at in order):
        if not batch or mould.has_room_for(samples + each.samples, nbytes + each.nbytes):
            batch.append(each)
            samples, nbytes = samples + each.samples, nbytes + each.nbytes
    return batch


def _swapped(pool: list[_Piece], places: int, mould: Mould) -> list[int]:
    """The pool's order, once the best swaps between its first so many and the rest have been made."""
    samples, nbytes = np.array([(each.samples, each.nbytes) for each in pool]).T
    due = max(1, sum(each.draw.passed_over >= DUE_AFTER * mould.trainers for each in pool[:places]))
    order = np.arange(len(pool))
    inside, outside = order[due:places], order[places:]
    for _ in range(MOST_SWAPS if len(inside) else 0):
        total = nbytes[order[:places]].sum()
        if (1 - TOLERANCE) * mould.aim_bytes <= total <= mould.most_bytes:
            break
        totals = total + nbytes[outside] - nbytes[inside, None]
        misses = np.where(samples[outside] == samples[inside, None], _miss(totals, mould), np.inf)
        out, taken = np.unravel_index(misses.argmin(), misses.shape)
        if misses[out, taken] >= _miss(total, mould):
            break
        inside[out], outside[taken] = outside[taken], inside[out]
    return [*sorted(order[:places].tolist()), *sorted(outside.tolist())]


def _miss(nbytes: NDArray[np.int64], mould: Mould) -> NDArray[np.float64]:
    """Too many bytes count double, as samples would have to stay behind."""
    miss: NDArray[np.float64] = np.maximum(mould.aim_bytes - nbytes, 2.0 * (nbytes - mould.most_bytes))
    return miss


def _joined(draws: list[Draw]) -> list[Draw]:
    """Neighbours that were cut from one draw are one again."""
    joined: list[Draw] = []
    for draw in draws:
        last = joined[-1] if joined else None
        if last and last.block is draw.block and replace(last, lo=last.hi, hi=draw.hi) == draw:
            joined[-1] = replace(last, hi=draw.hi)
        else:
            joined.append(draw)
    return joined
