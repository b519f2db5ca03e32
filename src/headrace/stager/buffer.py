"""The replay buffer: unseen samples, and a reservoir of seen ones, each bounded in bytes.

Both hold whole blocks. When the unseen part is full the block with the worst tickets goes, and is
reported. The reservoir keeps the blocks with the lowest random keys, which is a uniform draw from the
whole run. A batch takes a few samples from each of many blocks.
"""

import heapq
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from random import Random

from headrace.core.columns import Columns
from headrace.core.config import MB, Config
from headrace.core.records import Reason
from headrace.core.tickets import Lottery, Span

MIX = 16  # blocks that each half of a batch is drawn from
BLOCK_OVERHEAD_BYTES = 1024  # our own objects, so that tiny blocks are bounded too


@dataclass(slots=True, eq=False)
class Stock:
    """A block in the buffer. Its ranges count from the block's start; a dealt range is in neither list."""

    span: Span
    columns: Columns
    hop: int
    born: float
    ticket: float  # of one of its samples, at random, so that small blocks are judged like large ones
    luck: float
    unseen: list[tuple[int, int]]
    seen: list[tuple[int, int]] = field(default_factory=list)
    seen_count: int = 0
    used_in: int = 0  # the last version that took fresh samples from it

    @property
    def nbytes(self) -> int:
        return len(self.columns.data) + BLOCK_OVERHEAD_BYTES


@dataclass(slots=True)
class Draw:
    stock: Stock
    lo: int
    hi: int
    fresh: bool

    @property
    def span(self) -> Span:
        whole = self.stock.span
        return Span(whole.lot, whole.lo + self.lo, whole.lo + self.hi)

    @property
    def nbytes(self) -> int:
        return sum(stop - start for start, stop in self.stock.columns.extents(self.lo, self.hi))


class Shelf:
    """Blocks up to a number of bytes, to pick from at random and to evict by a key, highest first."""

    def __init__(self, capacity: float, key: Callable[[Stock], float]) -> None:
        self.capacity, self.nbytes = capacity, 0
        self.stocks: list[Stock] = []
        self._key = key
        self._place: dict[float, int] = {}  # by luck, which is a block's name too
        self._heap: list[tuple[float, float]] = []  # may name blocks that have gone

    def __contains__(self, stock: Stock) -> bool:
        return stock.luck in self._place

    def add(self, stock: Stock) -> None:
        if stock in self:
            return
        self._place[stock.luck] = len(self.stocks)
        self.stocks.append(stock)
        self.nbytes += stock.nbytes
        heapq.heappush(self._heap, (-self._key(stock), stock.luck))
        if len(self._heap) > 2 * len(self.stocks) + 64:
            self._heap = sorted((-self._key(kept), kept.luck) for kept in self.stocks)

    def remove(self, stock: Stock) -> None:
        place, last = self._place.pop(stock.luck), self.stocks.pop()
        self.nbytes -= stock.nbytes
        if last is not stock:
            self.stocks[place], self._place[last.luck] = last, place

    def overflow(self) -> Iterator[Stock]:
        """The blocks that must go, each to be removed before the next is named. One always fits."""
        while self.nbytes > self.capacity and len(self.stocks) > 1:
            _, luck = heapq.heappop(self._heap)
            if luck in self._place:
                yield self.stocks[self._place[luck]]


class ReplayBuffer:
    def __init__(self, config: Config, random: Random, drop: Callable[[Draw, Reason], None]) -> None:
        self._config, self._random, self._drop = config, random, drop
        self._unseen = Shelf(config.staging.unseen_mb * MB, lambda stock: stock.ticket)
        self._reservoir = Shelf(config.staging.reservoir_mb * MB, lambda stock: stock.luck)
        self._open: list[Stock] = []  # the blocks being drawn from; few, so that few are half used
        self.ready = 0  # unseen samples that can be drawn
        self.dealt = 0  # unseen samples in batches whose fate is not known yet
        self.evicted_bytes = 0
        self.schemas: dict[str, bytes] = {}

    @property
    def fill(self) -> float:
        return self._unseen.nbytes / self._unseen.capacity

    @property
    def reservoir_fill(self) -> float:
        return self._reservoir.nbytes / self._reservoir.capacity

    def add(self, span: Span, columns: Columns, hop: int, born: float) -> None:
        lot = span.lot
        drawn = min(span.hi - 1, int(self._random.uniform(span.lo, span.hi)))
        ticket = Lottery(self._config.run.seed, lot).share_to_win(drawn)
        ticket /= self._config.drops.weight(lot.rank, lot.kind)
        self.schemas[lot.kind] = columns.schema
        self.ready += len(span)
        self._shelve(Stock(span, columns, hop, born, ticket, self._random.random(), [(0, len(span))]))

    def fresh_in(self, size: int) -> int:
        """How many of a batch's samples should be fresh."""
        return max(1, size - round(size * self._config.training.replay_share))

    def draw(self, size: int) -> list[Draw]:
        """A batch, smaller if fresh samples are short. Each kind in it has a single schema."""
        schemas: dict[str, bytes] = {}
        wanted = self.fresh_in(size)
        draws = self._draw_fresh(wanted, schemas)
        fresh = _count(draws)
        replayed = (size - wanted) * fresh // wanted
        draws += self._draw_seen(replayed, schemas)
        # While there is little to replay the batch is short, but not of one sample: BatchNorm refuses that.
        return draws + self._draw_fresh(max(0, min(2, size) - _count(draws)), schemas)

    def mark_used(self, draws: list[Draw], version: int) -> None:
        for draw in self._settle(draws):
            stock = draw.stock
            if stock not in self._reservoir:  # what was seen of it before has been let go
                stock.seen, stock.seen_count = [], 0
            if stock.seen and stock.seen[-1][1] == draw.lo:
                stock.seen[-1] = (stock.seen[-1][0], draw.hi)
            else:
                stock.seen.append((draw.lo, draw.hi))
            stock.seen_count += draw.hi - draw.lo
            stock.used_in = version
            if self._config.training.replay_share:
                self._reservoir.add(stock)
        for stock in self._reservoir.overflow():
            self._reservoir.remove(stock)

    def forget_used_after(self, version: int) -> None:
        """The ledger calls these samples rolled back, so a replay must not train on them after all."""
        for stock in [stock for stock in self._reservoir.stocks if stock.used_in > version]:
            self._reservoir.remove(stock)

    def give_back(self, draws: list[Draw]) -> None:
        for draw in self._settle(draws):
            draw.stock.unseen.append((draw.lo, draw.hi))
            self.ready += draw.hi - draw.lo
            self._shelve(draw.stock)

    def discard(self, draws: list[Draw], reason: Reason) -> None:
        for draw in self._settle(draws):
            self._drop(draw, reason)

    def drop_born_before(self, time: float, reason: Reason) -> None:
        for stock in [stock for stock in self._unseen.stocks if stock.born < time]:
            for draw in self._empty(stock):
                self._drop(draw, reason)

    def surrender(self) -> list[Draw]:
        """Give up what is unseen of some block, for another stager to have."""
        return self._empty(self._random.choice(self._unseen.stocks))

    def _settle(self, draws: list[Draw]) -> list[Draw]:
        fresh = [draw for draw in draws if draw.fresh]
        self.dealt -= _count(fresh)
        return fresh

    def _shelve(self, stock: Stock) -> None:
        self._unseen.add(stock)
        for worst in self._unseen.overflow():
            self.evicted_bytes += worst.nbytes
            for draw in self._empty(worst):
                self._drop(draw, Reason.BUFFER_FULL)

    def _empty(self, stock: Stock) -> list[Draw]:
        draws = [Draw(stock, lo, hi, True) for lo, hi in stock.unseen]
        stock.unseen = []
        self.ready -= _count(draws)
        self._unseen.remove(stock)
        if stock in self._open:
            self._open.remove(stock)
        return draws

    def _draw_fresh(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        draws: list[Draw] = []
        misfits = 0
        each = -(-wanted // max(1, min(MIX, len(self._unseen.stocks))))
        while wanted and self.ready and misfits < MIX:
            while len(self._open) < min(MIX, len(self._unseen.stocks)):
                if (stock := self._random.choice(self._unseen.stocks)) not in self._open:
                    self._open.append(stock)
            stock = self._open.pop(0)
            self._open.append(stock)
            if not fits(stock, schemas):
                misfits += 1
                continue
            lo, hi = stock.unseen.pop()
            stop = min(hi, lo + min(each, wanted))
            draws.append(Draw(stock, lo, stop, True))
            wanted -= stop - lo
            self.ready -= stop - lo
            self.dealt += stop - lo
            if stop < hi:
                stock.unseen.append((stop, hi))
            elif not stock.unseen:
                self._empty(stock)
        return draws

    def _draw_seen(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        stocks, random = self._reservoir.stocks, self._random
        if not wanted or not stocks:
            return []
        each = -(-wanted // min(MIX, len(stocks)))
        # Large blocks come up more often, so that every seen sample has about the same chance.
        candidates = random.sample(stocks, min(len(stocks), max(3 * MIX, min(wanted, 16 * MIX))))
        candidates.sort(key=lambda stock: random.expovariate(max(1, stock.seen_count / each)))
        draws = []
        for position, stock in enumerate(candidates):
            if not wanted:
                break
            if not fits(stock, schemas):
                continue
            lo, hi = random.choice(stock.seen)
            count = min(max(each, -(-wanted // (len(candidates) - position))), wanted, hi - lo)
            start = lo if count == hi - lo else random.randrange(lo, hi)
            draws.append(Draw(stock, start, min(hi, start + count), False))
            if start + count > hi:  # wrap round, or the ends of a block would be replayed less
                draws.append(Draw(stock, lo, lo + start + count - hi, False))
            wanted -= count
        return draws


def _count(draws: list[Draw]) -> int:
    return sum(draw.hi - draw.lo for draw in draws)


def fits(stock: Stock, schemas: dict[str, bytes]) -> bool:
    """Ranks may disagree about a kind's shapes; such samples cannot be stacked in one batch."""
    return schemas.setdefault(stock.span.lot.kind, stock.columns.schema) == stock.columns.schema
