"""Refuses a gradient that is still scaled by a GradScaler which the Trainer was not given.

Nothing in a gradient shows that it is 65,536 times too large. So `GradScaler.scale` and `unscale_` are
wrapped, to note which trained weights a scaled backward pass reaches, and which are unscaled again. They do
what they did before. A scaler that serves another model, or one that the loop unscales itself, passes.
"""

import functools
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor
from torch.amp import GradScaler

from headrace.core.errors import HeadraceError
from headrace.trainer.optimizer.optimizing import contents, parameters_of

NOT_PASSED = (
    "The gradient is still scaled by a GradScaler that the Trainer does not have: pass it as "
    "Trainer(scaler=scaler)."
)


class StrayScalers:
    def __init__(self, trained: list[Tensor]) -> None:
        self._trained = trained
        self._scaled: dict[Tensor, weakref.ref[Tensor]] = {}  # each weight's gradient, while it is scaled
        _wrap(GradScaler)
        _watchers.add(self)

    def refuse(self) -> None:
        if any(weight.grad is grad() is not None for weight, grad in self._scaled.items()):
            raise HeadraceError(NOT_PASSED)

    def pass_begins(self, _: Tensor) -> None:
        before = [*map(_stamp, self._trained)]

        def note() -> None:
            for weight, stamp in zip(self._trained, before, strict=True):
                if weight.grad is not None and _stamp(weight) != stamp:
                    self._scaled[weight] = weakref.ref(weight.grad)

        # Last of all, since FSDP and DDP hand their gradients over in such a callback too.
        at_the_end = torch.autograd.Variable._execution_engine.queue_callback
        at_the_end(lambda: at_the_end(note))

    def unscaled(self, optimizer: Any) -> None:
        for weight in parameters_of(optimizer):
            self._scaled.pop(weight, None)


_watchers: weakref.WeakSet[StrayScalers] = weakref.WeakSet()
_wrapped: weakref.WeakSet[type] = weakref.WeakSet()


def _stamp(weight: Tensor) -> tuple[int, int] | None:
    return None if weight.grad is None else (id(weight.grad), weight.grad._version)


def _wrap(kind: type[GradScaler]) -> None:
    if kind not in _wrapped:
        _wrapped.add(kind)
        for name, wrapper in ("scale", _noting_scale), ("unscale_", _noting_unscale):
            if method := vars(kind).get(name):
                setattr(kind, name, functools.wraps(method)(wrapper(method)))
    for each in kind.__subclasses__():
        _wrap(each)


def _noting_scale(scale: Callable[..., Any]) -> Callable[..., Any]:
    def noting(self: GradScaler, outputs: Any) -> Any:
        if (scaled := scale(self, outputs)) is not outputs and not getattr(self, "_has_trainer", False):
            _watch(scaled)
        return scaled

    return noting


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _watch(scaled: Any) -> None:
    for watcher in [*_watchers]:
        for loss in contents(scaled):
            if isinstance(loss, Tensor) and loss.requires_grad:
                loss.register_hook(watcher.pass_begins)  # type: ignore[no-untyped-call]


def _noting_unscale(unscale: Callable[..., Any]) -> Callable[..., Any]:
    def noting(self: GradScaler, optimizer: Any) -> None:
        unscale(self, optimizer)
        for watcher in [*_watchers]:
            watcher.unscaled(optimizer)

    return noting
