"""`Gradients` on a GPU: the vector is laid out, weighted, checked and rounded there, then copied once."""

import math
from typing import Any

import torch
from numpy.typing import NDArray
from torch import Tensor

from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.gradients import Gradients, as_real

NORM_LANES, FOLDED_LANES = 1 << 22, 1 << 8


class DeviceGradients(Gradients):
    def __init__(self, parameters: list[Tensor], sparse: set[Tensor], halved: bool, pinning: Pinning) -> None:
        super().__init__(parameters, sparse, halved, pinning.device)
        self._pinning, self._views = pinning, self._views_of(self._flat)
        self._wire = torch.empty_like(self._flat, dtype=torch.bfloat16) if self.pairs else self._flat

    @torch.no_grad()
    def write(self, out: NDArray[Any], samples: int) -> float:
        grads = [parameter.grad for parameter in self.parameters]
        out[self._flags_at : self.elements] = [0 if grad is None else samples for grad in grads]
        self._flat.zero_()
        if given := [(v, g) for v, g in zip(self._views, grads, strict=True) if g is not None]:
            sources = [as_real(grad.to_dense()).to(self._dtype) for _, grad in given]
            torch._foreach_copy_([view for view, _ in given], sources)
        self._flat.mul_(samples)
        if self.pairs:
            self._wire.copy_(self._flat)
        squares = float(torch.linalg.vector_norm(self._flat).square())
        self._pinning.download(self._wire, out[: self._flags_at])
        return squares

    def install(self, mean: NDArray[Any], clip_norm: float | None) -> None:
        self._pinning.upload(mean[: self._flags_at], self._wire)
        if self.pairs:
            self._flat.copy_(self._wire)
        if clip_norm is not None and (scale := clip_norm / (_norm(self._flat) + 1e-6)) < 1:
            self._flat.mul_(scale)
        self._hand_out(mean, self._flat.clone())  # an optimizer or a hook may keep them


def _norm(values: Tensor) -> float:
    """Only ever adds element to element: the order of a GPU's own reductions depends on its make."""
    width = min(NORM_LANES, 1 << len(values).bit_length())
    lanes = torch.zeros(width, dtype=torch.float64, device=values.device)
    for chunk in values.split(width):  # type: ignore[no-untyped-call]
        lanes[: len(chunk)].add_(chunk.double().square())
    while len(lanes) > FOLDED_LANES:
        lanes = torch.add(*lanes.chunk(2))
    return math.sqrt(math.fsum(lanes.tolist()))
