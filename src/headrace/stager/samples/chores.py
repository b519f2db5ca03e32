"""Work that grows with a stager's buffers, done a few hundred blocks at a time.

A reservoir may have millions of blocks. To look at each takes up to a minute, and a stager that is silent for
seconds is declared lost. So such work is a *chore*, and messages are answered between its turns.

A *sweep* is a chore that changes every block, as after a retrain. Nothing waits for it: whoever is about to
use a block first has the sweeps applied to that one. So a sweep seems to have been made at once, but for the
sums. See journal/reservoir-sweeps.md.
"""

import gc
from collections.abc import Callable, Iterable, Iterator
from itertools import islice

import numpy as np

from headrace.core.untracking import untracked_list
from headrace.stager.samples.blocks import BlockPool, StoredBlock

BLOCKS_A_TURN = 512  # about 15 ms
AGED_AFTER_BLOCKS = 1 << 15  # of a sweep

Chore = Iterator[None]  # it yields after each block


class Chores:
    """They take turns, so a long one holds up no other."""

    def __init__(self) -> None:
        self._chores: dict[str, Chore] = {}

    def __bool__(self) -> bool:
        return bool(self._chores)

    def __contains__(self, name: str) -> bool:
        return name in self._chores

    def begin(self, name: str, chore: Chore) -> None:
        """In place of any other of that name. It has its first turn at once, in which a small one ends."""
        self._chores.pop(name, None)
        if sum(1 for _ in islice(chore, BLOCKS_A_TURN)) == BLOCKS_A_TURN:
            self._chores[name] = chore

    def begin_unless_running(self, name: str, chore: Chore) -> None:
        if name not in self:
            self.begin(name, chore)

    def work(self) -> None:
        """One turn of one chore."""
        if self._chores:
            self.begin(*next(iter(self._chores.items())))


def walk(pools: Iterable[BlockPool]) -> Iterator[StoredBlock]:
    """The blocks that these have now, in an order unrelated to their age or rank. Only a chore may walk.

    A block may have gone by its turn. Pools may change meanwhile, as it goes through a copy of their lists.
    """
    blocks: list[StoredBlock | None] = untracked_list()
    for pool in pools:
        pool.copy_into(blocks)
    for at in np.random.default_rng(len(blocks)).permutation(len(blocks)).data:
        block, blocks[at] = blocks[at], None  # or the memory of those that have gone would stay in use
        assert block is not None
        yield block


class Sweeps:
    def __init__(self, chores: Chores, pools: Callable[[], Iterable[BlockPool]]) -> None:
        self._chores, self._pools = chores, pools
        self._changes: list[Callable[[StoredBlock], None]] = []  # that some block may not have had yet
        self._endings: list[Callable[[], None]] = []
        self._count = 0  # of all sweeps so far. A block's `swept` says how many it has had.

    def __bool__(self) -> bool:
        return bool(self._changes)

    def begin(self, change: Callable[[StoredBlock], None], then: Callable[[], None] = lambda: None) -> None:
        """`change` must do nothing to a block that is in no pool. `then` is called once all have had it."""
        self._changes.append(change)
        self._endings.append(then)
        self._count += 1
        self._chores.begin_unless_running("sweep", self._sweep())

    def apply(self, block: StoredBlock) -> None:
        """Call it before a block is drawn, changed or put in a pool. It may move the block, or remove it."""
        if missed := self._count - block.swept:
            block.swept = self._count
            for change in self._changes[-missed:]:
                change(block)

    def _sweep(self) -> Chore:
        walked = -1
        while walked != self._count:  # another may have begun meanwhile
            walked = self._count
            for done, block in enumerate(walk(self._pools())):
                self.apply(block)
                if done == AGED_AFTER_BLOCKS:  # or what it fills would still be young, and walked, when full
                    gc.collect(1)
                yield
        endings, self._endings, self._changes = self._endings, [], []
        for ending in endings:
            ending()
