"""Loss scaling, for float16: the user's GradScaler, stepped by the trainer.

The scale is each trainer's own, and no part of a version or a checkpoint. It is divided out before a
gradient is submitted, so trainers with different scales are weighted alike. A gradient that overflowed is
not submitted: the scale backs off and the same batch is tried again, while the others' round goes on.

Plain PyTorch skips such a batch, and backs off once. So the smaller scales of further tries are for that
batch alone: no good batch is applied at a scale at which it would underflow, whether it comes between the
tries or after them. One whose gradient is not finite even at `LEAST_SCALE` is refused, and costs no scale.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from types import SimpleNamespace
from typing import Any

import torch
from torch import Tensor
from torch.amp.grad_scaler import OptState
from torch.optim import Optimizer

from headrace.core.errors import HeadraceError
from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.optimizer.optimizing import optimizers_in, parameters_of
from headrace.trainer.team.tensors import is_distributed, local

LEAST_SCALE = 2.0**-8


class Scaling:
    def __init__(self, scaler: Any, optimizer: Optimizer, in_any: Callable[[bool], bool] = bool) -> None:
        """`in_any` says whether something is so in any trainer of the team, which has one scale."""
        if not isinstance(scaler, torch.amp.GradScaler):
            raise TypeError("Pass a torch.amp.GradScaler as the scaler, or None.")
        self._scaler, self._optimizer, self._in_any = scaler, optimizer, in_any
        self._trained = [p for p in parameters_of(optimizer) if p.requires_grad]
        if scaler.is_enabled() and any(p.dtype == torch.float16 for p in self._trained):
            raise ValueError("A GradScaler needs float32 weights: leave float16 to torch.autocast.")
        self._usual_scale = float(scaler.get_scale())  # that of a batch's first try
        self._is_lowered = False  # whether the scaler is set for a later try, and not to the usual scale
        self._has_fitted = False
        vars(scaler)["_has_trainer"] = True  # for stray_scalers.py, which compiled code tests with no break
        self._retries: dict[int | None, tuple[float, float]] = {}  # each batch's first scale, and its next

    def unscale(self, loss: float, batch: int | None = None) -> bool:
        """Divide the scale out of the gradients of the batch with this number. False if it needs another."""
        scaler = self._scaler
        if not scaler.is_enabled() or all(p.grad is None for p in self._trained):
            return True
        scale = float(scaler.get_scale())
        if not self._is_lowered:
            self._usual_scale = scale
        due = self._scale_for(batch)
        self._unscale_the_rest()
        states = scaler._per_optimizer_states.values()
        found = [flag for state in states for flag in state["found_inf_per_device"].values()]
        if self._in_any(any(map(bool, found))):
            found[0].fill_(1.0)
        scaler.update()
        updated = float(scaler.get_scale())
        first, _ = self._retries.pop(batch, (self._usual_scale, due))
        if scale < due:  # the loop took its batches in another order than was foreseen
            self._retries[batch] = first, due
        elif updated < scale:
            if math.isfinite(loss) and scale > LEAST_SCALE:  # a forward pass that failed was not scaled
                self._retries[batch] = first, min(due, updated)
        else:
            # The scale that a scaler starts with is a guess, so it may back off twice.
            least = first * scaler.get_backoff_factor() ** (1 if self._has_fitted else 2)
            self._usual_scale = min(self._usual_scale, max(scale, least)) if due < first else updated
            self._has_fitted = True
        self._set(self._scale_for(batch))
        return batch not in self._retries

    def prepare(self, batch: int | None) -> None:
        """Between gradients: set the scale for the batch that the loop is likely to compute next."""
        if self._is_lowered or batch in self._retries:
            self._set(self._scale_for(batch))

    def release(self) -> None:
        self._scaler._has_trainer = False  # type: ignore[attr-defined]

    def give_up_retries(self, unless: Callable[[int | None], bool]) -> None:
        """A batch that has gone before it fitted still costs its one back-off, or none might ever fit."""
        for batch in [batch for batch in self._retries if not unless(batch)]:
            first, _ = self._retries.pop(batch)
            self._usual_scale = min(self._usual_scale, first * self._scaler.get_backoff_factor())
            self._set(self._usual_scale)

    def drop_retries(self) -> None:
        """The batches' numbers are a stager's own, so they end with the link to it."""
        self._retries.clear()

    def forget(self) -> None:
        """Reset the scaler after a batch with no step, or it would take the next one's as unscaled."""
        with suppress(AssertionError):  # it has not been used yet
            self._scaler.update(self._scaler.get_scale())

    def _scale_for(self, batch: int | None) -> float:
        return min(self._usual_scale, self._retries.get(batch, (math.inf, math.inf))[1])

    def _set(self, scale: float) -> None:
        self._scaler.update(scale)
        self._is_lowered = scale < self._usual_scale

    def _unscale_the_rest(self) -> None:
        """The loop may have unscaled any of several optimizers, which a scaler remembers by their `id`."""
        known = {id(each): each for each in optimizers_in(self._optimizer)}
        stages = {key: state["stage"] for key, state in [*self._scaler._per_optimizer_states.items()]}
        done: set[Tensor] = set()
        for key, stage in stages.items():
            if stage is OptState.STEPPED and key in known:
                raise HeadraceError("trainer.step takes the place of scaler.step: leave that out.")
            if stage is OptState.UNSCALED and key not in known:
                raise HeadraceError(
                    "scaler.unscale_ was called on an object that the Trainer does not know: call it on the "
                    "Trainer's own optimizer, or on those in that one's attributes."
                )
            if stage is OptState.UNSCALED:
                done.update(parameters_of(known[key]))
        rest = [p for p in dict.fromkeys(self._trained) if p.grad is not None and p not in done]
        try:
            if rest:
                self._scaler.unscale_(self._optimizer_for(rest))
        except AssertionError:
            raise HeadraceError(
                "The loss was not scaled: call scaler.scale(loss).backward(), then trainer.step(loss)."
            ) from None

    def _optimizer_for(self, parameters: list[Tensor]) -> Any:
        """A GradScaler cannot unscale complex numbers, or DTensors among others. It is shown their parts."""
        if not any(p.is_complex() or is_distributed(p) for p in parameters):
            return SimpleNamespace(param_groups=[{"params": parameters}])
        reals = []
        for parameter in parameters:
            assert parameter.grad is not None
            parameter.grad = parameter.grad.resolve_conj()
            reals.append(as_real(local(parameter).detach()))
            reals[-1].grad = as_real(local(parameter.grad))
        return SimpleNamespace(param_groups=[{"params": reals}])
