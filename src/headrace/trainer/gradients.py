"""The trained parameters' part of the vector: every gradient in C order, then a flag for each.

A flag is the number of samples that gave the parameter a gradient. If its mean is 0, no trainer used
the parameter, and the optimizer sees None, as it would on one machine. On a bfloat16 wire the gradients
are packed two to an element; the flags never are.
"""

import math
import weakref
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

NORM_CHUNK, WRITE_CHUNK = 1 << 15, 1 << 16
HOST = torch.device("cpu")


def as_real(tensor: Tensor) -> Tensor:
    return torch.view_as_real(tensor.resolve_conj()) if tensor.is_complex() else tensor


class Gradients:
    def __init__(
        self, parameters: list[Tensor], sparse: set[Tensor], halved: bool, device: torch.device = HOST
    ) -> None:
        """For those in `sparse`, the optimizer is handed only the rows that are not zero."""
        self.parameters, self._sparse = parameters, sparse
        reals = [as_real(parameter.detach()) for parameter in parameters]
        self._dtype = torch.float64 if any(real.dtype == torch.float64 for real in reals) else torch.float32
        self._slots: list[tuple[int, int, tuple[int, ...]]] = []
        count = 0
        for real in reals:
            self._slots.append((count, count + real.numel(), tuple(real.shape)))
            count += real.numel()
        self._placings = [(lo, s, torch.empty(s, device="meta").stride()) for lo, _, s in self._slots]
        self.pairs = -(-count // 2) if halved and self._dtype == torch.float32 else 0
        self._flags_at = self.pairs or count
        self.elements = self._flags_at + len(parameters)

        self._flat = torch.zeros(2 * self.pairs or count, dtype=self._dtype, device=device)
        self.dtype = np.dtype(np.float64 if self._dtype == torch.float64 else np.float32)
        self._lent: weakref.ref[NDArray[Any]] | None = None
        # A gradient needs its parameter's dtype, device and strides. Most can be views of the mean.
        self._viewable = [
            p.dtype == self._dtype and p.device == device and p.stride() == view.stride()
            for p, view in zip(parameters, self._views_of(self._flat), strict=True)
        ]

    def write(self, out: NDArray[Any], samples: int) -> float:
        """Returns the sum of the squares of what was written, which is taken while each chunk is in cache."""
        flags = out[self._flags_at : self.elements]
        flags[:] = samples
        values = out[: self._flags_at].view(np.uint16) if self.pairs else out[: self._flags_at]
        values[self._slots[-1][1] :] = 0  # the last pair may have a spare half
        squares, scratch = 0.0, self._room() if self.pairs else None
        for number, (parameter, (lo, hi, _)) in enumerate(zip(self.parameters, self._slots, strict=True)):
            grad = parameter.grad
            if grad is None:
                values[lo:hi] = flags[number] = 0
                continue
            if grad.dtype != self._dtype or grad.layout is not torch.strided:
                # Widen first: half precision would overflow in the product.
                grad = as_real(grad.detach().to_dense()).to(self._dtype)
            source, target = grad.numpy(force=True).reshape(-1), values[lo:hi]
            for at in range(0, hi - lo, WRITE_CHUNK):
                place = target[at : at + WRITE_CHUNK]
                scaled = place if scratch is None else scratch[: len(place)]
                np.multiply(source[at : at + WRITE_CHUNK], samples, out=scaled)
                squares += float(np.einsum("i,i->", scaled, scaled))
                if scratch is not None:
                    _as_bfloat16(place).copy_(torch.from_numpy(scaled))
        return squares

    def install(self, mean: NDArray[Any], clip_norm: float | None) -> None:
        """Make a copy of the mean the parameters' gradients."""
        values, room = mean[: self._flags_at], self._room()
        if self.pairs:
            self._flat.copy_(_as_bfloat16(values))
            values = room
        scale = 1.0 if clip_norm is None else clip_norm / (_norm(values) + 1e-6)
        if scale < 1:
            np.multiply(values, scale, out=room)
        elif not self.pairs:
            np.copyto(room, values)
        self._lent = weakref.ref(room)
        self._hand_out(mean, torch.from_numpy(room))

    def _room(self) -> NDArray[Any]:
        """The same memory every time, unless an optimizer or a hook has kept some of the last gradients."""
        if self._lent and self._lent() is not None:
            self._flat, self._lent = torch.empty_like(self._flat), None
        return self._flat.numpy()

    def _views_of(self, flat: Tensor) -> list[Tensor]:
        return [flat.as_strided(shape, strides, lo) for lo, shape, strides in self._placings]

    def _hand_out(self, mean: NDArray[Any], flat: Tensor) -> None:
        """The views are made anew each time: if we kept them, we could not tell when others do."""
        flags, views = mean[self._flags_at : self.elements].tolist(), self._views_of(flat)
        for parameter, view, viewable, flag in zip(
            self.parameters, views, self._viewable, flags, strict=True
        ):
            if flag:
                grad = view if viewable else torch.empty_like(parameter)
                if not viewable:
                    as_real(grad).copy_(view)
                parameter.grad = grad.to_sparse(1) if parameter in self._sparse else grad


def _as_bfloat16(packed: NDArray[Any]) -> Tensor:
    return torch.from_numpy(packed).view(torch.bfloat16)


def _norm(values: NDArray[Any]) -> float:
    """The same bits everywhere: PyTorch and BLAS promise no order, and `sum` changed in Python 3.12."""
    chunks = (values[at : at + NORM_CHUNK] for at in range(0, len(values), NORM_CHUNK))
    return math.sqrt(math.fsum(float(np.square(chunk, dtype=np.float64).sum()) for chunk in chunks))
