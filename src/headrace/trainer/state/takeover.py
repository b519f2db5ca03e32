"""Moves a closed trainer's replica on, although the thread that ran its loop has not given the model back.

That thread may be idle for good, and this may be the last replica. But it may also wake at any moment, add to
`.grad` or move a buffer, and there may be nobody to outvote the result. Python cannot stop a thread. So it is
held at its next call of one of the model's layers, which leaves it only what it has begun to finish. And each
move is made again from the same state, until it has given the same bits twice running (P3).
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import nn

from headrace.core.errors import HeadraceError

FINISH_PASS_S = 0.5  # a pass that ends in this time is not disturbed
MOST_TRIES = 8


@contextmanager
def holding_back(thread: threading.Thread, model: nn.Module) -> Iterator[None]:
    layers, has_arrived, may_go = {*map(id, model.modules())}, threading.Event(), threading.Event()

    def hold(layer: nn.Module, _: Any) -> None:
        if not torch.compiler.is_compiling() and threading.current_thread() is thread and id(layer) in layers:
            has_arrived.set()
            may_go.wait()

    handle = nn.modules.module.register_module_forward_pre_hook(hold)
    try:
        has_arrived.wait(FINISH_PASS_S)
        yield
    finally:
        may_go.set()
        handle.remove()


def until_repeated(move: Callable[[], None], undo: Callable[[], None], digest: Callable[[], int]) -> None:
    last = None
    for _ in range(MOST_TRIES):
        move()
        if (state := digest()) == last:
            return
        last = state
        undo()
    raise HeadraceError("another thread keeps using the model: have it step or skip its batch, or stop.")
