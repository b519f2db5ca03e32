"""Finds out whether the optimizer's step hooks are reproducible, at the first update that a replica applies.

The constructor's trial cannot: hooks log, count and time, and expect a trainer that exists and a real update.
A vote cannot either, if there is only one replica. So the first update is watched. A hook that only reads is
called once, as ever. If any changed the gradients or the state, the update is undone and made again with just
those, or failing that with all, and must give the same bits (P3).
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from torch.optim import Optimizer

from headrace.trainer.optimizer.optimizing import step_hook_tables

NOT_REPRODUCIBLE = (
    "A step hook is not reproducible, so this version would not have one state: keep what it counts or "
    "remembers in buffers, and draw its random numbers from PyTorch's CPU generator alone."
)


@contextmanager
def noting_readers(optimizer: Optimizer, digest: Callable[[], int]) -> Iterator[dict[int, bool]]:
    """Yields, by the `id` of each hook that has been called, whether it left `digest` as it was."""
    only_read: dict[int, bool] = {}

    def watched(hook: Callable[..., Any]) -> Callable[..., Any]:
        def call(*arguments: Any) -> Any:
            before, result = digest(), hook(*arguments)
            only_read[id(hook)] = only_read.get(id(hook), True) and result is None and digest() == before
            return result

        return call

    with _replaced(optimizer, watched):
        yield only_read


def without_readers(optimizer: Optimizer, only_read: dict[int, bool]) -> Any:
    return _replaced(optimizer, lambda hook: (lambda *_: None) if only_read.get(id(hook)) else hook)


@contextmanager
def _replaced(optimizer: Optimizer, stand_in: Callable[[Any], Any]) -> Iterator[None]:
    hooks = [(table, key, hook) for table in step_hook_tables(optimizer) for key, hook in table.items()]
    for table, key, hook in hooks:
        table[key] = stand_in(hook)
    try:
        yield
    finally:
        for table, key, hook in hooks:
            if key in table:  # or it has removed itself
                table[key] = hook
