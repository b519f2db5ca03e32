"""Tells a script's write to the weights or the moments from a flipped bit, once a digest has shown a change.

A reload mends the second, and would only undo the first. PyTorch counts the writes to each tensor, and no
fault of a machine's moves that count. It misses those through `.data` or NumPy, so some elements are kept
as well: a flipped bit changes one at the most.
"""

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from headrace.trainer.optimizer import optimizing

MOST_SAMPLED, ELEMENTS = 16, 256  # tensors, and elements of each


class Writes:
    """Made when a version is in place. It stays on the tensors' device, and does not wait for a GPU."""

    def __init__(self, parameters: Sequence[Tensor], optimizer: Optimizer) -> None:
        self._parameters, self._optimizer = parameters, optimizer
        self._stamps = self._present_stamps()
        self._samples = self._present_samples()

    def are_counted(self) -> bool:
        """Whether a tensor has since been written to in PyTorch's sight, or given other memory."""
        return self._stamps != self._present_stamps()

    def recount(self) -> None:
        self._stamps = self._present_stamps()

    def are_the_scripts(self) -> bool:
        if self.are_counted():
            return True
        pairs = zip(self._samples, self._present_samples(), strict=True)
        return sum(int(((old != new) & ~(old.isnan() & new.isnan())).sum()) for old, new in pairs) > 1

    def _present_stamps(self) -> list[tuple[int, int]]:
        parts = optimizing.optimizers_in(self._optimizer)
        states = [state for part in parts for state in getattr(part, "state", {}).values()]
        moments = [each for state in states if isinstance(state, dict) for each in state.values()]
        return [(each.data_ptr(), each._version) for each in (*self._parameters, *moments) if _is_plain(each)]

    def _present_samples(self) -> list[Tensor]:
        dense = [p for p in self._parameters if _is_plain(p) and p.numel() and 0 not in p.stride()]
        samples = []
        for parameter in dense[:: len(dense) // MOST_SAMPLED + 1]:
            count = min(ELEMENTS, parameter.numel())
            samples.append(parameter.detach().as_strided([count], [parameter.numel() // count]).clone())
        return samples


def _is_plain(tensor: Any) -> bool:
    is_stock = type(tensor) in (Tensor, torch.nn.Parameter)
    return is_stock and tensor.layout is torch.strided and not tensor.is_inference()
