"""`headrace.RunningNorm`: scales a field by the statistics of all that every trainer has seen of it.

A stream has no data set to fit a scaler to beforehand. Each trainer folds its batch into the mean and the
variance, and the version averages those changes by the trainers' counts. An average of minima would be no
minimum, so new records take another way. See `Count` and `RunningExtreme` in buffers.py.
"""

from collections.abc import Callable
from typing import Literal, Self

import torch
from torch import Tensor, nn

AT_FIRST = {"count": 0.0, "mean": 0.0, "variance": 1.0, "minimum": torch.inf, "maximum": -torch.inf}


class RunningNorm(nn.Module):
    """A layer that normalises by running statistics, taken over the batches of all trainers.

    Make it part of the model, so that it is saved with that. Its statistics stay in float64 if the model is
    converted. In a model of half precision, it gives its output in that precision. It can be traced,
    scripted and exported.

    Args:
        channels: How many channels the input has.
        dim: The axis along which they lie.
        by: `"moments"` gives a mean of 0 and a variance of 1; `"range"` maps the extremes to -1 and 1.
    """

    count: Tensor  # of the values in a channel that a typical trainer has seen
    mean: Tensor
    variance: Tensor
    minimum: Tensor
    maximum: Tensor
    _model_dtype = torch.float32  # for one that was pickled without it

    def __init__(self, channels: int, dim: int = 1, by: Literal["moments", "range"] = "moments") -> None:
        super().__init__()
        if by not in ("moments", "range"):
            raise ValueError(f'Give RunningNorm by="moments" or by="range", not {by!r}.')
        self.dim, self.by = dim, by
        self._model_dtype = torch.get_default_dtype()
        self.register_buffer("count", torch.zeros((), dtype=torch.float64))
        for name in ("mean", "variance", "minimum", "maximum"):
            self.register_buffer(name, torch.full((channels,), AT_FIRST[name], dtype=torch.float64))

    def reset_parameters(self) -> None:
        """Forget all that it has seen."""
        for name, first in AT_FIRST.items():
            getattr(self, name).fill_(first)

    def forward(self, x: Tensor, update: bool = True) -> Tensor:
        """Normalise `x`. In training mode it is also added to the statistics, unless `update` is false."""
        if x.shape[self.dim] != len(self.mean):
            raise ValueError(
                f"Give RunningNorm {len(self.mean)} channels along axis {self.dim}, not {x.shape}."
            )
        if x.is_complex():
            raise ValueError(
                "Give RunningNorm a complex field's real and imaginary parts as channels of their own, as in "
                f"torch.cat([x.real, x.imag], {self.dim})."
            )
        if self.training and update and x.numel():
            self._add(x.detach())
        centre, scale = self._centre_and_scale(x)
        y = (x - centre) / scale
        return y.to(self._model_dtype) if self._model_dtype in [torch.float16, torch.bfloat16] else y

    def inverse(self, y: Tensor) -> Tensor:
        """Go back to the input's units."""
        centre, scale = self._centre_and_scale(y)
        return y * scale + centre

    def _apply(self, fn: Callable[[Tensor], Tensor], recurse: bool = True) -> Self:
        """Behind `to`, `float` and the like. bfloat16 cannot count past 256, nor float32 square 1e20.

        `to_empty` comes here too, and would leave whatever was in memory.
        """
        before = {name: getattr(self, name) for name in AT_FIRST}
        super()._apply(fn, recurse)  # type: ignore[no-untyped-call]
        for name, exact in before.items():
            if (converted := getattr(self, name)) is not exact:
                if exact.is_meta:
                    exact = torch.full_like(exact, AT_FIRST[name], device=converted.device)
                setattr(self, name, exact.to(converted.device))
        self._model_dtype = fn(torch.empty(0, dtype=self._model_dtype, device="cpu")).dtype
        return self

    def _add(self, x: Tensor) -> None:
        """Chan's update, which has no difference of large numbers in it."""
        values = x.movedim(self.dim, 0).reshape(len(self.mean), -1).to(self.mean.dtype)
        variance, mean = torch.var_mean(values, dim=1, correction=0)
        self.count += values.shape[1]
        share, shift = values.shape[1] / self.count, mean - self.mean
        self.mean += share * shift
        self.variance.copy_((1 - share) * (self.variance + share * shift**2) + share * variance)
        self.minimum.copy_(torch.minimum(self.minimum, values.amin(1)))
        self.maximum.copy_(torch.maximum(self.maximum, values.amax(1)))

    def _centre_and_scale(self, like: Tensor) -> tuple[Tensor, Tensor]:
        """A channel that has been constant, or has seen nothing, is not scaled."""
        if self.by == "moments":
            # A version rounds the mean, by up to bfloat16's precision, and the next batch takes that for a
            # spread. The extremes are exact. A wider spread than that is one that the script has set.
            spread = self.variance.sqrt()
            is_constant = (self.minimum == self.maximum) & (spread <= self.maximum.abs() / 64)
            centre = torch.where(is_constant, self.maximum, self.mean)
            scale = torch.where(is_constant, 0, spread)
        else:
            centre, scale = (
                ((self.maximum + self.minimum) / 2).nan_to_num(),
                (self.maximum - self.minimum) / 2,
            )
        shape = [-1 if axis == self.dim % like.dim() else 1 for axis in range(like.dim())]
        dtype = torch.promote_types(like.dtype, torch.float32)
        return centre.to(dtype).view(shape), torch.where(scale > 0, scale, 1).to(dtype).view(shape)
