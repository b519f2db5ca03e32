"""A stager that has had a CUDA trainer never gives back the memory that a burst needed.

Promised: what a burst needed goes back once it has lain unused.
Happens: a real arena, on a made-up clock, is told what the stager tells it when a trainer that pins attaches. Ten
minutes after a burst of 32 MiB, all of it is resident. With `control` no trainer pins.
Cause: a GPU would go on using a page that was removed, and the stager does not know which pages are pinned
(`Arena.keep_pages` in transport/memory.py).
"""

import sys
from types import SimpleNamespace

import _tools as tools

from headrace.core.config import Config
from headrace.stager.stager import IdleMemory
from headrace.stager.view import TICK_S, View
from headrace.transport.memory import Arena
from tests.transport.test_memory import MIB, filled, resident


def judge(_):
    now, arena = 0.0, Arena()
    view = View(SimpleNamespace(now=lambda: now), arena, Config(), 1, lambda: None)
    view.version = 0
    idle_memory = IdleMemory(view)
    if "control" not in sys.argv:
        arena.keep_pages()
    filled(arena, 32 * MIB)
    while now < 600:
        now += TICK_S
        view.version = int(10 * now)
        idle_memory.tick()
    return resident(arena) > 0, f"{arena.in_use} bytes are in use, and {resident(arena)} are resident"


tools.main(judge)
