"""Fails a turn of a stager's loop that goes through a reservoir: see stager/samples/chores.py.

The simulator's reservoirs are too small for that to take any time, so it is the act that is caught.
"""

import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from unittest.mock import patch

from headrace.stager.samples.blocks import BlockPool, StoredBlock
from headrace.stager.samples.chores import Chores
from headrace.stager.samples.reservoir import Reservoir
from headrace.stager.samples.sizes import FEW
from headrace.stager.samples.stratum import Stratum
from headrace.stager.samples.undone import UndonePool
from tests.simulator.world import Broken, World


def _refuse_unless_in_a_chore() -> None:
    """A test may look at every block."""
    frame = caller = sys._getframe(2)
    while frame and frame.f_code is not Chores.begin.__code__:
        frame = frame.f_back
    if frame is None and caller.f_globals["__name__"].startswith("headrace."):
        raise Broken("Bounded", f"{caller.f_code.co_qualname} walks a reservoir in one turn")


class _Blocks(list):
    def __iter__(self):
        if len(self) > FEW and sys._getframe(1).f_code is not BlockPool.copy_into.__code__:
            _refuse_unless_in_a_chore()
        return super().__iter__()


@contextmanager
def walks_refused() -> Iterator[None]:
    def guarding(init):
        def guarded(pool, *args):
            init(pool, *args)
            pool.blocks = _Blocks()

        return guarded

    def guarded_walk(reservoir):
        _refuse_unless_in_a_chore()
        return walk(reservoir)

    walk = Reservoir.walk
    with ExitStack() as stack:
        for kind in Stratum, UndonePool:
            stack.enter_context(patch.object(kind, "__init__", guarding(kind.__init__)))
        stack.enter_context(patch.object(Reservoir, "walk", guarded_walk))
        yield


@contextmanager
def touches_limited(world: World, most_blocks: int) -> Iterator[None]:
    """For a story with large reservoirs: no event may read so many used blocks, however it came by them."""
    touched, event = set(), None

    def counting(slot):
        def get(block):
            nonlocal event
            if event != world.events:
                event = world.events
                touched.clear()
            if world.running and not block.unseen:
                touched.add(id(block))
                if len(touched) > most_blocks:
                    raise Broken(
                        "Bounded", f"{world.running.name} reads over {most_blocks} blocks in one turn"
                    )
            return slot.__get__(block)

        return property(get, slot.__set__)

    with ExitStack() as stack:
        for name in "span", "seen", "era", "used_in", "worth", "deaths", "columns", "luck":
            stack.enter_context(patch.object(StoredBlock, name, counting(vars(StoredBlock)[name])))
        yield
