"""`Gradients` on a GPU: the vector has a copy there, in which it is weighted, checked and rounded."""

import math
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.gradients import Gradients

NORM_LANES, FOLDED_LANES = 1 << 22, 1 << 8


class DeviceGradients(Gradients):
    def __init__(self, parameters: list[Tensor], sparse: set[Tensor], halved: bool, pinning: Pinning) -> None:
        super().__init__(parameters, sparse, halved, pinning.device)
        self.pinning = pinning
        self.flat = torch.zeros(self.count, dtype=self._dtype, device=pinning.device)
        self.views = self._views_of(self.flat)
        self.wire = torch.empty_like(self.flat, dtype=torch.bfloat16) if self.pairs else self.flat

    def install(self, mean: NDArray[Any], clip_norm: float | None, read_only: bool = False) -> None:
        self.pinning.upload(self.values_in(mean), self.wire)
        if self.pairs:
            self.flat.copy_(self.wire)
        if clip_norm is not None and (scale := clip_norm / (_norm(self.flat) + 1e-6)) < 1:
            self.flat.mul_(scale)
        self._hand_out(mean, self.flat if read_only else self.flat.clone())


def _norm(values: Tensor) -> float:
    """Only ever adds element to element: the order of a GPU's own reductions depends on its make."""
    width = min(NORM_LANES, 1 << len(values).bit_length())
    lanes = torch.zeros(width, dtype=torch.float64, device=values.device)
    for chunk in values.split(width):  # type: ignore[no-untyped-call]
        lanes[: len(chunk)].add_(chunk.double().square())
    while len(lanes) > FOLDED_LANES:
        lanes = torch.add(*lanes.chunk(2))
    return math.sqrt(math.fsum(lanes.tolist()))
