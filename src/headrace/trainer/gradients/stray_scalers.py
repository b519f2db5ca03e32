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
        self.scaled: set[Tensor] = set()  # the weights, until they are unscaled or the batch is over
        _wrap(GradScaler)
        _watchers.add(self)

    def refuse(self) -> None:
        if self.scaled:
            raise HeadraceError(NOT_PASSED)

    def pass_begins(self, _: Tensor) -> None:
        before = [*map(_stamp, self._trained)]
        # `autograd.grad` leaves `.grad` to the loop, and FSDP computes on other tensors, which have no hook.
        hooks = [
            weight.register_hook(lambda _, weight=weight: self.scaled.add(weight))  # type: ignore[no-untyped-call]
            for weight in self._trained
            if weight.requires_grad
        ]

        def note() -> None:
            for hook in hooks:
                hook.remove()
            self.scaled.update(
                w for w, stamp in zip(self._trained, before, strict=True) if _stamp(w) != stamp
            )

        # Last of all, since FSDP and DDP hand their gradients over in such a callback too.
        at_the_end = torch.autograd.Variable._execution_engine.queue_callback
        at_the_end(lambda: at_the_end(note))

    def unscaled(self, optimizer: Any) -> None:
        self.scaled.difference_update(parameters_of(optimizer))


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
