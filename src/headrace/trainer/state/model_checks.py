"""Refuses a model that replicas cannot share, and one that is rebuilt after its Trainer was made."""

from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import ReduceLROnPlateau

from headrace.core.errors import HeadraceError
from headrace.trainer.optimizer import optimizing

NO_SYNCED_NORM = (
    "SyncBatchNorm would normalise by this trainer's batch alone, since no trainer waits for another in a "
    "forward pass: use plain batch norm, whose running statistics are averaged, or GroupNorm."
)


def check_arguments(model: nn.Module, optimizer: Optimizer, scheduler: Any, clip_norm: float | None) -> None:
    if not isinstance(model, nn.Module) or not hasattr(optimizer, "param_groups"):
        raise TypeError("Pass a torch.nn.Module and then its optimizer.")
    if scheduler is not None and not all(
        hasattr(scheduler, m) for m in ("step", "state_dict", "load_state_dict")
    ):
        raise TypeError("Pass a scheduler that has step, state_dict and load_state_dict, or None.")
    if clip_norm is not None and not clip_norm > 0:
        raise ValueError("Pass a positive clip_norm, or None.")
    if isinstance(scheduler, ReduceLROnPlateau) and scheduler.mode == "max":
        raise HeadraceError(
            'ReduceLROnPlateau is given each version\'s loss, so mode="max" would cut the rate whenever the '
            'model learns: use mode="min", or Lightning\'s "monitor" to watch another metric.'
        )
    if optimizing.needs_closure(optimizer):
        raise HeadraceError(optimizing.NEEDS_CLOSURE)
    if any(nn.parameter.is_lazy(t) or t.is_meta for t in (*model.parameters(), *model.buffers())):
        raise HeadraceError("The model has lazy or meta tensors: materialise it before making the Trainer.")
    if not any(parameter.requires_grad for parameter in optimizing.parameters_of(optimizer)):
        raise HeadraceError("The optimizer has nothing to train: give it parameters that require gradients.")
    if any(isinstance(module, nn.SyncBatchNorm) for module in model.modules()):
        raise HeadraceError(NO_SYNCED_NORM)
    if any(isinstance(m, nn.Embedding | nn.EmbeddingBag) and m.max_norm is not None for m in model.modules()):
        raise HeadraceError("An embedding's max_norm changes weights in the forward pass: set it to None.")


def refuse_sharded(model: nn.Module) -> None:
    """By the classes' homes, since importing those is slow, and some builds of PyTorch lack them."""
    kinds = {kind for part in (*model.modules(), *model.parameters()) for kind in type(part).__mro__}
    if any(
        kind.__module__.startswith(("torch.distributed.fsdp", "torch.distributed.tensor")) for kind in kinds
    ):
        raise HeadraceError(
            "A model that is split over processes, as by FSDP or tensor parallelism, needs a team: split it "
            "over headrace.team_mesh(), and pass that as Trainer(mesh=...)."
        )


class ModelForm:
    """What a model is made of, apart from its values."""

    def __init__(self, model: nn.Module, optimizer: Optimizer) -> None:
        self._model, self._optimizer = model, optimizer
        optimized = optimizing.parameters_of(optimizer)
        self._optimized = len(optimized)
        self._frozen = [p for p in optimized if not p.requires_grad]
        self._trained = [p for p in optimized if p.requires_grad]
        self._names, self._identities = set(model.state_dict()), _identities(model)
        self.note_strides()

    def note_strides(self) -> None:
        self._strides = self._present_strides()

    def check_trained(self) -> None:
        optimized = sum(len(group["params"]) for group in self._optimizer.param_groups)
        if optimized != self._optimized or any(p.grad is not None and p.requires_grad for p in self._frozen):
            raise HeadraceError(
                "The set of trained parameters changed: add and unfreeze them all before making the Trainer."
            )

    def check_entries(self) -> None:
        """No new replica could load a state with other entries, or one that its digest does not describe."""
        if changed := self._names.symmetric_difference(self._model.state_dict()):
            raise HeadraceError(
                f"The model's state_dict gained or lost {min(changed)}: create it before making the Trainer, "
                "or register it with persistent=False."
            )
        if _identities(self._model) != self._identities:
            raise HeadraceError(
                "The model's parameters were replaced, moved or converted: do that before making the "
                "optimizer and the Trainer."
            )

    def check_strides(self) -> None:
        """A fused step takes it on trust that a weight and its moments lie in the same order."""
        if self._present_strides() != self._strides:
            raise HeadraceError(
                "The model's parameters were converted to another memory format: do that before making the "
                "Trainer."
            )

    def _present_strides(self) -> list[tuple[int, ...]]:
        return [parameter.stride() for parameter in self._trained]


def _identities(model: nn.Module) -> list[tuple[int, torch.dtype, torch.device]]:
    return [(id(parameter), parameter.dtype, parameter.device) for parameter in model.parameters()]
