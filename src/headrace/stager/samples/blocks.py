"""Blocks as a stager keeps them, the ranges that are drawn from them, and a pool of them bounded in bytes."""

import heapq
from array import array
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from headrace.core.attempts import RankAttempt
from headrace.core.columns import Columns
from headrace.core.host import Memory
from headrace.core.messages import Part
from headrace.core.messages.samples import Death
from headrace.core.samples import Span
from headrace.core.stored.forgetting import ForgottenSteps

BLOCK_OVERHEAD_BYTES = (
    1024  # so that tiny blocks are bounded too. core/settings/memory_budget.py has the rest.
)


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

    def is_in(self, steps: ForgottenSteps) -> bool:
        return steps.has(self.span.put, self.attempt, self.columns.schema)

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

    def worst(self) -> StoredBlock:
        """The block with the highest key. There must be one."""
        while (luck := self._heap[0][1]) not in self._place:
            heapq.heappop(self._heap)
        return self.blocks[self._place[luck]]


def fits(block: StoredBlock, schemas: dict[str, bytes] | None) -> bool:
    """Whether the block can join a batch with these schemas: ranks may disagree about a kind's shapes."""
    schema = block.columns.schema
    return schemas is None or schemas.setdefault(block.span.put.kind, schema) == schema
