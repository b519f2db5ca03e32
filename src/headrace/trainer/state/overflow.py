"""Finds out whether training has made a replica's weights overflow. It is asked before they are saved.

A model may hold values that are not finite on purpose, as in a mask. So only the trained weights are looked
at, and only for more such values than they had as the script built them or as they were last loaded. What was
loaded is sound by the same rule, since weights that have overflowed are never saved.

A script that takes part in the step, by a hook or an optimizer of its own, may also prune a weight by setting
it to -inf. There, -inf counts only if it came about within the step of one of PyTorch's own optimizers.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor
from torch.optim import Adam, AdamW, Optimizer
from torch.utils.weak import WeakIdKeyDictionary

from headrace.trainer import small_tensors
from headrace.trainer.optimizer import optimizing
from headrace.trainer.team.tensors import local

# By weight, the values that are not finite in those that a Trainer has left overflowed.
_left: WeakIdKeyDictionary = WeakIdKeyDictionary()


class OverflowCheck:
    def __init__(self, trained: Sequence[Tensor], optimizer: Optimizer, has_hooks: bool) -> None:
        self._trained, self._optimizer = trained, optimizer
        self._may_prune = has_hooks or not type(optimizer).__module__.startswith("torch.optim.")
        self._accepted = [(0, 0)] * len(trained)
        self._has_trained = False
        self._is_inherited = False  # an earlier Trainer's overflow
        self._has_stepped_over = False  # to -inf, where that is not counted
        self._had_stepped_over = False  # before the last update
        self._before_step = 0  # the values of -inf, among the weights of the optimizer that is stepping

    def start(self) -> None:
        """The weights are the script's own, unless they are as an earlier Trainer left them."""
        self.accept()
        self._is_inherited = any(each in _left and _left[each] == _not_finite(each) for each in self._trained)

    def close(self) -> None:
        if self._has_trained and self.has_overflowed():
            for weight, before in zip(self._trained, self._accepted, strict=True):
                if (count := _not_finite(weight)) > sum(before):
                    _left[weight] = count

    def accept(self) -> None:
        """The weights are a snapshot's."""
        self._accepted = self._counts()
        self._has_stepped_over = self._had_stepped_over = self._is_inherited = False

    def has_overflowed(self) -> bool:
        pairs = zip(self._counts(), self._accepted, strict=True)
        has_more = self._is_inherited or any(
            now[0] > before[0] or now[1] > before[1] for now, before in pairs
        )
        # A hook may have mended what the step did.
        return has_more or (self._has_stepped_over and _minus_infinities(self._trained) > 0)

    def begin_update(self) -> None:
        self._had_stepped_over, self._has_trained = self._has_stepped_over, True

    def undo_update(self) -> None:
        self._has_stepped_over = self._had_stepped_over

    @contextmanager
    def watching_calls(self) -> Iterator[None]:
        """Around code of the script's, which calls `step` on PyTorch's optimizers."""
        with ExitStack() as hooks:
            for each in optimizing.optimizers_in(self._optimizer):
                if self._is_watched(each):
                    hooks.enter_context(each.register_step_pre_hook(self._note_before))
                    hooks.enter_context(each.register_step_post_hook(self._note_after))
            yield

    @contextmanager
    def watching_step(self) -> Iterator[None]:
        """Around the optimizer's step alone, whoever makes it."""
        if is_watched := self._is_watched(self._optimizer):
            self._note_before(self._optimizer)
        yield
        if is_watched:
            self._note_after(self._optimizer)

    def _is_watched(self, optimizer: Optimizer) -> bool:
        """It takes two passes over the weights, so not where the step cannot overflow."""
        is_stock = isinstance(optimizer, Optimizer) and optimizing.is_stock(type(optimizer).step)
        return self._may_prune and is_stock and not _takes_small_steps(optimizer)

    def _note_before(self, optimizer: Optimizer, *_: Any) -> None:
        self._before_step = _minus_infinities(optimizing.parameters_of(optimizer))

    def _note_after(self, optimizer: Optimizer, *_: Any) -> None:
        self._has_stepped_over |= _minus_infinities(optimizing.parameters_of(optimizer)) > self._before_step

    def _counts(self) -> list[tuple[int, int]]:
        counts = [(0, 0)] * len(self._trained)
        for place in small_tensors.suspects(self._trained):
            counts[place] = self._count(self._trained[place])
        return counts

    @torch.no_grad()
    def _count(self, weight: Tensor) -> tuple[int, int]:
        """Its NaNs and its infinities."""
        values = _values_of(weight)
        if values.sum().isfinite():  # which takes one pass, and no memory
            return 0, 0
        infinite = values.isinf() if values.is_complex() or not self._may_prune else values.isposinf()
        return int(values.isnan().sum()), int(infinite.sum())


def _takes_small_steps(optimizer: Optimizer) -> bool:
    """Adam divides by the gradient's size, so it moves a weight by little more than its rate.

    But a small gradient's square rounds to 0, and in float16 so does `eps`. And a size that fades faster than
    the momentum does is no bound on that.
    """
    return isinstance(optimizer, Adam | AdamW) and all(
        isinstance(rate := group["lr"], float | int)
        and rate * (1 + group["weight_decay"]) <= 1
        and group["betas"][0] ** 2 <= group["betas"][1]
        and group["eps"] >= torch.finfo(torch.float32).tiny
        and all(weight.dtype is not torch.float16 for weight in group["params"])
        for group in optimizer.param_groups
    )


@torch.no_grad()
def _minus_infinities(weights: Sequence[Tensor]) -> int:
    suspects = (weights[place] for place in small_tensors.suspects(weights))
    values = [each for each in map(_values_of, suspects) if each.is_floating_point()]
    if not values or torch.stack(torch._foreach_norm(values)).isfinite().all():  # an accelerator waits once
        return 0
    return sum(int(each.isneginf().sum()) for each in values)


def _not_finite(weight: Tensor) -> int:
    return int((~_values_of(weight).isfinite()).sum())


def all_finite(tensors: Sequence[Tensor]) -> bool:
    suspects = (_values_of(tensors[place]) for place in small_tensors.suspects(tensors))
    return all(values.sum().isfinite() or values.isfinite().all() for values in suspects)


def _values_of(tensor: Tensor) -> Tensor:
    values = local(tensor).detach()
    if values.layout is torch.strided:
        return values
    return values.to_sparse(layout=torch.sparse_coo).coalesce().values()
