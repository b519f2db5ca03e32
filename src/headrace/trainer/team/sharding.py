"""What FSDP2 holds beside the weights and their `.grad`, which clearing the gradients does not reach."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from torch import nn
from torch.distributed.fsdp import FSDPModule

from headrace.core.errors import HeadraceError

UNREDUCED = (
    "FSDP still holds a part of this gradient, which it has not averaged: call "
    "model.set_requires_gradient_sync(True) before each batch's last backward pass."
)


class Sharding:
    def __init__(self, model: Any) -> None:
        modules = model.modules() if isinstance(model, nn.Module) else ()
        self._modules = [module for module in modules if isinstance(module, FSDPModule)]
        self._is_sparing = False

    @contextmanager
    def sparing_the_pass(self) -> Iterator[None]:
        """A pass that is under way can go on after the block, with what FSDP had gathered for it."""
        gathered = [] if self._is_sparing else [group for group in self._groups() if group.is_unsharded]
        weights = [weight for group in gathered for weight in group.fsdp_params]
        was_sparing, self._is_sparing = self._is_sparing, True
        for weight in weights:
            weight.free_unsharded_param = lambda: None
        try:
            for group in gathered:
                group._to_sharded()
            yield
        finally:
            self._is_sparing = was_sparing
            for weight in weights:
                del weight.free_unsharded_param
            for group in gathered:
                group._to_unsharded()

    def reshard(self) -> None:
        """After a forward pass with no backward, FSDP would go on with the weights that it had gathered."""
        for module in self._modules:
            module.reshard()

    def refuse_unreduced(self) -> None:
        if any(self._unreduced()):
            raise HeadraceError(UNREDUCED)

    def drop_unreduced(self) -> None:
        """FSDP would add it to the next batch's gradient."""
        for holder, attribute in () if self._is_sparing else self._unreduced():
            setattr(holder, attribute, None)

    def abandon_pass(self) -> None:
        """After an error in a backward pass, FSDP would finish no later one. Older PyTorch cannot mend it."""
        for module in self._modules:
            if module._get_fsdp_state()._is_root and hasattr(module, "reset_iter_state"):
                module.reset_iter_state()

    def _unreduced(self) -> Iterator[tuple[Any, str]]:
        """Where the gradients of passes that did not synchronise are."""
        for group in self._groups():
            places: list[tuple[Any, str]] = [(group, "_partial_reduce_output")]
            for weight in group.fsdp_params:
                whole = getattr(weight, "_unsharded_param", None)
                places += [(weight, "unsharded_accumulated_grad"), (whole, "grad")]
            yield from (place for place in places if getattr(*place, None) is not None)

    def _groups(self) -> Iterator[Any]:
        for state in (module._get_fsdp_state() for module in self._modules):
            yield from filter(None, getattr(state, "_fsdp_param_groups", ()) or [state._fsdp_param_group])
