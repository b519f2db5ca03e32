"""Finds out whether training has made a replica's weights overflow. It is asked before they are saved.

A model may hold values that are not finite on purpose, as in a mask. So only the trained weights are looked
at, and only for more such values than they had as the script built them or as they were last loaded. What was
loaded is sound by the same rule, since weights that have overflowed are never saved.

A script that takes part in the step, by a hook or an optimizer of its own, may also prune a weight by setting
it to -inf. There, only NaN and +inf count.
"""

from collections.abc import Sequence

import torch
from torch import Tensor
from torch.optim import Optimizer

from headrace.trainer.team.tensors import local


class OverflowCheck:
    def __init__(self, trained: Sequence[Tensor], optimizer: Optimizer, has_hooks: bool) -> None:
        self._trained = trained
        self._may_prune = has_hooks or not type(optimizer).__module__.startswith("torch.optim.")
        self._accepted = [(0, 0)] * len(trained)

    def accept(self) -> None:
        """The weights are the script's own, or a snapshot's."""
        self._accepted = [*map(self._count, self._trained)]

    def has_overflowed(self) -> bool:
        pairs = zip(map(self._count, self._trained), self._accepted, strict=True)
        return any(now[0] > before[0] or now[1] > before[1] for now, before in pairs)

    @torch.no_grad()
    def _count(self, weight: Tensor) -> tuple[int, int]:
        """Its NaNs and its infinities."""
        values = _values_of(weight)
        if values.sum().isfinite():  # which takes one pass, and no memory
            return 0, 0
        infinite = values.isinf() if values.is_complex() or not self._may_prune else values.isposinf()
        return int(values.isnan().sum()), int(infinite.sum())


def all_finite(tensor: Tensor) -> bool:
    values = _values_of(tensor)
    return bool(values.sum().isfinite() or values.isfinite().all())


def _values_of(tensor: Tensor) -> Tensor:
    values = local(tensor).detach()
    if values.layout is torch.strided:
        return values
    return values.to_sparse(layout=torch.sparse_coo).coalesce().values()
