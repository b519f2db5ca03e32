"""Blocks as a stager keeps them, the ranges that are drawn from them, and a pool of them bounded in bytes."""

import gc
import heapq
import math
from array import array
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from itertools import count
from typing import Any

import numpy as np

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Columns
from headrace.core.host import Memory
from headrace.core.messages import Part
from headrace.core.messages.samples import Death
from headrace.core.samples import Span
from headrace.core.sharded import ShardedDict
from headrace.core.stored.forgetting import ForgottenSteps
from headrace.core.untracking import untrack

BLOCK_OVERHEAD_BYTES = (
    1024  # so that tiny blocks are bounded too. core/settings/memory_budget.py has the rest.
)
LISTED = 1024  # of a pool's blocks, which are the next to be evicted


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
    # A version, a start and an end for each range that was used: see undone.py.
    uses: "array[int]" = field(default_factory=lambda: array("I"))
    is_carried: bool = False  # over from an earlier job, in a file that other stagers may have read too
    era: int = 0  # in which its `seen` samples were used or held out
    chance: float = 1.0  # that each of its samples had of getting here
    weight: float = 1.0  # in the drop policy
    put_weight: int = 1  # the factor of that which the simulation gave its samples
    thinnings: int = 0  # how many the buffer had had when it came
    is_sifted: bool = False  # it stands for a backlog that was thinned, so only lack of memory thins it again
    # For the chance of a replayed sample: how many were used, and the sum of the inverses of their chances.
    used: int = 0
    stands_for: float = 0.0
    # For one from a file or another stager, as in Label. A stager's own have 0 for both.
    worth: float = 0.0
    load: float = 0.0
    is_bequeathed: bool = False  # the original, from a stager that has ended
    deaths: tuple[Death, ...] = ()
    refusals: tuple[Death, ...] = ()  # of its untainted samples, each under a number: see non_finite.py
    attempt: RankAttempt | None = None  # only a sample that was saved in format 8 or earlier has none
    swept: int = 0  # see chores.py

    def is_in(self, steps: ForgottenSteps) -> bool:
        return steps.has(self.span.put, self.attempt, self.columns.schema)

    def hide_from_the_collector(self) -> None:
        """Call it as the block is kept for long, and again once one of its lists has been replaced."""
        if gc.is_tracked(self):
            untrack(
                self, self.columns, *(each for each in gc.get_referents(self.columns) if type(each) is list)
            )
        untrack(self.unseen, self.seen, self.uses)

    def bytes_of(self, samples: int) -> float:
        """The bytes of this many samples, if they are of the block's mean size."""
        return len(self.columns.data) * samples / len(self.span)

    @property
    def nbytes(self) -> int:
        return len(self.columns.data) + self.columns.index_bytes + BLOCK_OVERHEAD_BYTES

    @property
    def is_copy(self) -> bool:
        """From another stager, which has the original."""
        return self.worth > 0 and not (self.is_carried or self.is_bequeathed)

    @property
    def waiting(self) -> int:
        """Its unseen samples."""
        return sum(hi - lo for lo, hi in self.unseen)

    @property
    def shape(self) -> tuple[str, bytes]:
        return self.span.put.kind, self.columns.schema


@dataclass(slots=True)
class Draw:
    block: StoredBlock
    lo: int
    hi: int
    fresh: bool
    fresh_chance: float = 1.0
    replay_weight: float = field(default=1.0, kw_only=True)  # see replay_weights.py
    is_apart: bool = False  # from any other that may have killed, in a trial that counts: see deaths.py
    is_redone: bool = False  # its use is recorded, though it is not from the unseen buffer: see undone.py
    passed_over: int = 0  # batches, on the shortlist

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


def seen_draws(block: StoredBlock) -> list[Draw]:
    return [Draw(block, lo, hi, False) for lo, hi in block.seen]


def count_of(draws: list[Draw]) -> int:
    return sum(draw.hi - draw.lo for draw in draws)


def without(draws: list[Draw], taken: list[Draw]) -> list[Draw]:
    """What is left of these draws, less the samples that the others have."""
    if not taken:
        return draws
    ranges: dict[StoredBlock, list[tuple[int, int]]] = {}
    for draw in taken:
        ranges.setdefault(draw.block, []).append((draw.lo, draw.hi))
    left = []
    for draw in draws:
        start = draw.lo
        for lo, hi in sorted([*ranges.get(draw.block, ()), (draw.hi, draw.hi)]):
            if start < lo <= draw.hi:
                left.append(replace(draw, lo=start, hi=lo))
            start = max(start, hi)
    return left


def lay_out(
    draws: list[Draw], memory: Memory, known: dict[str, bytes]
) -> tuple[list[Part], dict[str, bytes]]:
    """Where a trainer finds these samples, and the schemas of their kinds among the `known` ones."""
    parts, schemas = [], dict(known)
    for draw in draws:
        columns = draw.block.columns
        at = memory.locate(columns.data) if len(columns.data) else 0
        extents = [(at + start, at + stop) for start, stop in columns.extents(draw.lo, draw.hi)]
        is_carried = draw.is_redone and draw.block.is_carried
        # Nobody knows who else has served a saved sample, so it is never called fresh (I13).
        fresh = (draw.fresh or draw.is_redone) and not is_carried
        chance = min(1.0, draw.chance * draw.replay_weight)  # or a weighted loss would correct twice
        parts.append(Part(draw.span, fresh, extents, chance, draw.is_redone, is_carried))
        schemas[draw.block.span.put.kind] = columns.schema
    return parts, schemas


class BlockPool:
    """Blocks up to a number of bytes, to pick from at random and to evict by a key, highest first.

    What is needed of all blocks at once is kept in arrays too, in the order of `blocks`.
    """

    def __init__(self, capacity: float, key: Callable[[StoredBlock], float]) -> None:
        self.capacity, self.nbytes = capacity, 0
        self.squares = 0  # of the blocks' bytes, summed
        self.blocks: list[StoredBlock] = []
        self.lengths, self._keys = array("q"), array("d")  # the first is their `nbytes`
        self._key = key
        self._place: dict[int, int] | ShardedDict[int, int] = {}  # each block's index, by its id
        # Those whose key is at least the floor: its negative, their luck, and their id. Some may have gone.
        self._heap: list[tuple[float, float, int]] = []
        self._floor = math.inf

    def __contains__(self, block: StoredBlock) -> bool:
        return id(block) in self._place

    def _columns(self) -> list["array[Any]"]:
        return [self.lengths, self._keys]

    def copy_into(self, blocks: list[Any]) -> None:
        """For a chore, or to pick a few from: see chores.py."""
        blocks += self.blocks

    def add(self, block: StoredBlock) -> None:
        self._place[id(block)] = len(self.blocks)
        self.blocks.append(block)
        self.lengths.append(nbytes := block.nbytes)
        self._keys.append(key := self._key(block))
        self.nbytes += nbytes
        self.squares += nbytes**2
        if key >= self._floor:
            heapq.heappush(self._heap, (-key, block.luck, id(block)))
            if len(self._heap) > 2 * LISTED:
                self._forget_order()

    def absorb(self, other: "BlockPool") -> None:
        """Takes over the blocks of a pool of its own class, which is not to be used again."""
        first = len(self.blocks)
        other.copy_into(self.blocks)
        self._place.update(zip(map(id, self.blocks[first:]), count(first)))
        for column, more in zip(self._columns(), other._columns(), strict=True):
            column.extend(more)
        self.nbytes, self.squares = self.nbytes + other.nbytes, self.squares + other.squares
        self._forget_order()

    def _forget_order(self) -> None:
        self._heap, self._floor = [], math.inf

    def remove(self, block: StoredBlock) -> None:
        place, last = self._place.pop(id(block)), self.blocks.pop()
        self.nbytes -= (nbytes := self.lengths[place])
        self.squares -= nbytes**2
        for column in self._columns():
            column[place] = column[-1]
            column.pop()
        if last is not block:
            self.blocks[place], self._place[id(last)] = last, place

    def worst(self) -> StoredBlock:
        """The block with the highest key. There must be one."""
        while True:
            if not self._heap:
                self._list_the_worst()
            negative_key, _, name = self._heap[0]
            if (place := self._place.get(name)) is not None and self._keys[place] == -negative_key:
                return self.blocks[place]
            heapq.heappop(self._heap)

    def _list_the_worst(self) -> None:
        keys, others = np.frombuffer(self._keys), max(0, len(self.blocks) - LISTED)
        places = keys.argpartition(others)[others:]
        self._floor = float(keys[places].min()) if others else -math.inf
        listed = ((at, self.blocks[at]) for at in places.tolist())
        self._heap = sorted((-self._keys[at], block.luck, id(block)) for at, block in listed)

    def larger_than(self, nbytes: float) -> list[StoredBlock]:
        """Up to `LISTED` of those."""
        places = np.flatnonzero(np.frombuffer(self.lengths, np.int64) > nbytes)
        return [self.blocks[at] for at in places[:LISTED].tolist()]


def fits(block: StoredBlock, schemas: dict[str, bytes] | None) -> bool:
    """Whether the block can join a batch with these schemas: ranks may disagree about a kind's shapes."""
    schema = block.columns.schema
    return schemas is None or schemas.setdefault(block.span.put.kind, schema) == schema
