"""The unseen blocks that wait to be drawn, and the few among them that are *open*, or being drawn from.

To draw from all at once would leave every block half used, and half of the buffer wasted.

That is fair only if each block that is opened is used up. While a backlog grows, a block is closed as it
joins that: a short one has then been used whole, and a long one in small part. So if the newer blocks are of
unlike lengths, or weights in the drop policy, samples are meanwhile drawn from them all.

Rare samples that the simulation gave a weight must not wait for the load to be called an overload: by then
they would have piled up, and be thinned. So each weight meanwhile gets the part of the draws that a keep rate
would have left it.
"""

from bisect import bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from itertools import accumulate, islice
from math import inf
from random import Random
from statistics import median_low

from headrace.stager.samples.blocks import Draw, StoredBlock, count_of, fits
from headrace.stager.samples.sampling import DrawnShares, DrawOrder, rounded
from headrace.stager.samples.shapes import ShapeIndex

MIX = 16  # blocks that each half of a batch is drawn from
MOST_OPEN = 4 * MIX  # if many of them are small
HURRIED = 4  # an open block that is overdue gives this many times its share
OPEN_GRACE = 1.5  # times the wait after which other blocks join the backlog
UNLIKE = 4  # the longest block's samples, over the shortest's
SURVEYED_PER_S = 50_000  # blocks


class UnseenQueue:
    def __init__(self, random: Random, shares: DrawnShares, take: Callable[[StoredBlock, int], Draw]) -> None:
        """`take` draws up to so many samples of a block, and removes the block if that leaves none."""
        self._random, self._shares, self._take = random, shares, take
        self._blocks: dict[StoredBlock, None] = {}
        # Those that are not open.
        self._order = DrawOrder[StoredBlock](random, lambda each: shares.taken(each.span.put) / each.weight)
        self._open: dict[StoredBlock, int] = {}  # with their sizes
        self._shapes = ShapeIndex()  # in which each block counts as one
        self._backlog_after_s = 0.0
        # The newer blocks by kind and rank, if they are unlike; and where each one's samples end, among all.
        self._newer: list[StoredBlock] = []
        self._ends: list[int] = []
        self._survey_at = -inf
        self._due_since: float | None = None  # a survey waits for the next draw, as ticks are more frequent
        self._arrivals: deque[tuple[float, int, int]] = (
            deque()
        )  # of the newer blocks: birth, put's weight, samples

    def __iter__(self) -> Iterator[StoredBlock]:
        return iter(self._blocks)

    def __len__(self) -> int:
        return len(self._blocks)

    def add(self, block: StoredBlock) -> None:
        self._blocks[block] = None
        self._shapes.note(block, 1)
        if block.deaths and len(self._open) < MOST_OPEN:  # its turn had come, and the death only put that off
            self._open[block] = len(block.span)
        else:
            self._order.add(block, block.span.put, self._waits_from(block))

    def note_arrival(self, block: StoredBlock) -> None:
        if self._backlog_after_s and (self._arrivals or block.put_weight > 1):
            self._arrivals.append((block.born, block.put_weight, len(block.span)))

    def remove(self, block: StoredBlock) -> None:
        del self._blocks[block]
        self._shapes.forget(block)
        self._order.discard(block)
        self._open.pop(block, None)

    def note_death(self, block: StoredBlock) -> None:
        if block in self._blocks and block not in self._open:
            self.remove(block)
            self.add(block)

    def hurry(self, born_before: float) -> None:
        """From now on, samples that were put before this time are drawn ahead of the others."""
        self._backlog_after_s = 0.0
        self.forget_survey()
        self._order.set_overdue(born_before, last=False)
        for block in self._open:
            if block.born < born_before:
                self._open[block] = HURRIED * len(block.span)

    def postpone(self, now: float, after_s: float) -> None:
        """From now on, samples that have waited this long are the backlog, and are drawn after the others."""
        self._backlog_after_s = after_s
        self._order.set_overdue(now - after_s, last=True)
        while self._arrivals and self._order.is_overdue(self._arrivals[0][0]):
            self._arrivals.popleft()
        if now >= self._survey_at:
            self._newer, self._due_since = [], now
        if self._order.has_only_postponed and all(map(self.is_overdue, self._open)):
            return  # there is nothing to make way for
        for block in list(filter(self.is_overdue, self._open)):
            # A small one has a while to be used up, or those that join the backlog soonest would lose most.
            if len(block.span) <= MIX and self._waits_from(block) > now - OPEN_GRACE * after_s:
                continue
            del self._open[block]
            self._order.add(block, block.span.put, self._waits_from(block))

    def _survey(self, now: float) -> None:
        blocks = [*self._order.recent, *(block for block in self._open if not self.is_overdue(block))]
        lengths, self._due_since = [block.columns.count for block in blocks], None
        is_weighted = len({(block.weight, block.put_weight) for block in blocks}) > 1
        if is_weighted or (blocks and max(lengths) > UNLIKE * min(lengths)):
            self._random.shuffle(blocks)
            self._newer = sorted(blocks, key=lambda block: (block.span.put.kind, block.span.put.rank))
            waiting = self._lengths(self._newer) if is_weighted else [block.waiting for block in self._newer]
            self._ends = list(accumulate(waiting))
        self._survey_at = now + len(blocks) / SURVEYED_PER_S

    def _lengths(self, blocks: list[StoredBlock]) -> list[int]:
        """Their unseen samples. What the policy favours is newer for longer, and must not fade with use."""
        come, waiting = defaultdict[float, float](float), defaultdict[float, float](float)
        for block in blocks:
            come[_policy_weight(block)] += block.waiting / (1 - self._shares.taken(block.span.put))
            waiting[_policy_weight(block)] += block.waiting
        least = min(come[weight] / waiting[weight] for weight in come)
        scales = {weight: come[weight] / waiting[weight] / least for weight in come}
        favours = self._favours(blocks)
        return [
            rounded(self._random, b.waiting * scales[_policy_weight(b)] * favours[b.put_weight])
            for b in blocks
        ]

    def _favours(self, blocks: list[StoredBlock]) -> dict[int, float]:
        """For each weight of the simulation's: by how much its waiting samples are likelier to be drawn."""
        come, waiting = Counter[int](), Counter[int]()
        for _, weight, samples in self._arrivals:
            come[weight] += samples
        for block in blocks:
            waiting[block.put_weight] += block.waiting
        favours = {weight: weight * max(1, come[weight] / samples) for weight, samples in waiting.items()}
        least = min(favours.values())
        return {weight: favour / least for weight, favour in favours.items()}

    def forget_survey(self) -> None:
        self._newer, self._due_since = [], None
        self._arrivals.clear()

    def is_overdue(self, block: StoredBlock) -> bool:
        return self._order.is_overdue(self._waits_from(block))

    def pick(self) -> StoredBlock:
        """Any block. There must be one."""
        return next(islice(self._blocks, self._random.randrange(len(self._blocks)), None))

    def open_shapes(self) -> set[tuple[str, bytes]]:
        self._open_more()
        return {block.shape for block in self._open}

    def draw(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        """Draw from the open blocks in proportion to their sizes, so that all wait about as long."""
        draws: list[Draw] = []
        if wanted and self._due_since is not None:
            self._survey(self._due_since)
        while wanted and self._newer and (more := self._draw_newer(wanted, schemas)):
            draws, wanted = draws + more, wanted - count_of(more)
        while wanted and self._blocks:
            self._open_more()
            sizes = [(block, size) for block, size in self._open.items() if fits(block, schemas)]
            if not sizes:
                return draws + self._draw_unopened(wanted, schemas)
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

    def _draw_newer(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        """Runs of samples from evenly spaced places, less those that have gone or do not fit."""
        total, each, draws = self._ends[-1], -(-wanted // MIX), []
        turn, runs = self._random.randrange(total), -(-wanted // each)
        for run in self._random.sample(range(runs), runs):
            at = turn + run * total // runs
            stop = at + min(each, wanted, total)
            while at < stop:
                block = self._newer[place := bisect_right(self._ends, at % total)]
                at += (count := min(stop - at, self._ends[place] - at % total))
                if block in self._blocks and fits(block, schemas):
                    draws.append(draw := self._take(block, count))
                    wanted -= draw.hi - draw.lo
        return draws

    def _draw_unopened(self, wanted: int, schemas: dict[str, bytes]) -> list[Draw]:
        """No open block fits the batch, so others of its shapes go before their turn."""
        fitting, draws = list(self._shapes.fitting(schemas)), []
        blocks = self._random.sample(fitting, min(len(fitting), MIX * wanted))
        for block in sorted(blocks, key=self.is_overdue, reverse=not self._backlog_after_s):
            draws.append(draw := self._take(block, wanted))
            if block in self._blocks:
                self._order.discard(block)
                self._open[block] = len(block.span)
            if not (wanted := wanted - (draw.hi - draw.lo)):
                break
        return draws

    def _open_more(self) -> None:
        """Small blocks count as fractions of one, or a batch could come from a single large block."""
        blocks, opened = self._blocks, self._open
        # Picking until enough are open ends on a large block. Among few, that would keep small ones waiting.
        sizes = [len(block.span) for block in blocks] if len(opened) < len(blocks) <= MOST_OPEN else [1]
        opens_all = max(sizes) > MIX * median_low(sizes)
        while len(opened) < min(MOST_OPEN, len(blocks)) and (
            opens_all or len(opened) < MIX or 2 * sum(opened.values()) < MIX * max(opened.values())
        ):
            if self._order.has_only_postponed and not all(map(self.is_overdue, opened)):
                break
            block = self._order.take()
            opened[block] = len(block.span)

    def _waits_from(self, block: StoredBlock) -> float:
        """What the drop policy favours joins the backlog that much later, and so is drawn more often.

        What a trainer has died with never joins it.
        """
        return inf if block.deaths else block.born + (_policy_weight(block) - 1) * self._backlog_after_s


def _policy_weight(block: StoredBlock) -> float:
    return block.weight / block.put_weight
