"""A model whose gradients come out of autograd one layer at a time, as in real training.

The model stands in for a network on an accelerator, so its layers sleep where they would compute. The
forward pass takes a third of the compute time and the backward pass the rest. Each layer's gradient is a
newly allocated tensor, which autograd hands to whatever hooks are registered, Headrace's or DDP's.

A layer's gradient is its weights minus a target that differs between trainers and steps. Weights and
targets both repeat every `PERIOD` elements. One period is therefore enough to replay a whole run, which is
how `benchmarks/step` checks every mean.
"""

import ctypes
import math
from collections.abc import Callable, Iterable
from time import monotonic
from typing import Any, Protocol

import numpy as np
import torch
from torch import Tensor, nn

from benchmarks.harness.records import sleep_until

PERIOD = 1021  # a prime, so that a misplaced piece of a gradient does not line up
BACKWARD_SHARE = 2 / 3
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3  # from glibc's malloc.h


class Device(Protocol):
    """What the layers spend their time on."""

    def forward(self, weights: Iterable[Tensor]) -> None: ...

    def backward(self, weight: Tensor, fill: Callable[[Tensor], None]) -> Tensor:
        """One layer's part of the backward pass. Returns a new tensor that `fill` has written."""


class SimulatedAccelerator:
    """Sleeps for as long as an accelerator would compute.

    A host queues one layer ahead of its accelerator. So a hook that takes less than one layer's time delays
    nothing, and a longer one delays all the layers after it. The last layer's hook is never hidden.
    """

    def __init__(self, layers: int) -> None:
        self._layers = layers
        self._layer_s = 0.0
        self.busy_until = 0.0

    def schedule(self, began: float, compute_s: float) -> None:
        """Call this before each pass. What the caller does after `began` counts as forward time."""
        self.busy_until = began + compute_s * (1 - BACKWARD_SHARE)
        self._layer_s = compute_s * BACKWARD_SHARE / self._layers

    def forward(self, weights: Iterable[Tensor]) -> None:
        sleep_until(self.busy_until)

    def backward(self, weight: Tensor, fill: Callable[[Tensor], None]) -> Tensor:
        self.busy_until = max(self.busy_until + self._layer_s, monotonic())
        gradient = torch.empty_like(weight)
        fill(gradient)
        sleep_until(self.busy_until)
        return gradient


class _Layer(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, x: Tensor, weight: Tensor, target: Tensor, device: Device) -> Tensor:
        context.inputs = weight.detach(), target, device
        return x.clone()

    @staticmethod
    def backward(context: Any, dx: Tensor) -> Any:
        weight, target, device = context.inputs

        def fill(gradient: Tensor) -> None:
            for weights, gradients in zip(periods(weight), periods(gradient), strict=True):
                write_gradient(weights, target[: weights.shape[1]], gradients)

        return dx, device.backward(weight, fill), None, None


class LayeredModel(nn.Module):
    """Square layers of equal size. Call it with `targets(...)`; it returns the loss."""

    def __init__(self, parameters: int, layers: int, seed: int, device: Device) -> None:
        super().__init__()
        width = layer_width(parameters, layers)
        self.weights = nn.ParameterList(
            torch.from_numpy(np.resize(period, (width, width))).clone()
            for period in first_weights(layers, seed).numpy()
        )
        self._device = device

    def forward(self, targets: Tensor) -> Tensor:
        x = torch.ones(())
        for weight, target in zip(self.weights, targets, strict=True):
            x = _Layer.apply(x, weight, target, self._device)
        self._device.forward(self.weights)
        return x


def layer_width(parameters: int, layers: int) -> int:
    return max(math.isqrt(PERIOD) + 1, round(math.sqrt(parameters / layers)))


def periods(tensor: Tensor) -> tuple[Tensor, Tensor]:
    """Two views of a layer: a row for each whole period, and one row with what is left over."""
    flat, whole = tensor.view(-1), tensor.numel() // PERIOD * PERIOD
    return flat[:whole].view(-1, PERIOD), flat[whole:].unsqueeze(0)


def first_weights(layers: int, seed: int) -> Tensor:
    """One period of each layer."""
    weights = targets(layers, seed) / 16
    weights[:, 0] = 0
    return weights


def targets(layers: int, *key: int) -> Tensor:
    """One period for each layer, between -1 and 1, and the same for the same key."""
    return torch.from_numpy(np.random.default_rng(key).random((layers, PERIOD), np.float32) * 2 - 1)


def write_gradient(weights: Tensor, target: Tensor, out: Tensor) -> None:
    """Each row is a period. Its first element always has the gradient -1: see `count_updates`."""
    torch.sub(weights, target, out=out)
    out[:, :1] = -1


def count_updates(model: LayeredModel, rate: float) -> int:
    """How many steps of Adam lie behind the weights, wherever the optimizer's state is kept.

    Adam moves a weight whose gradient never changes by exactly its learning rate at each step.
    """
    return round(model.weights[0].detach()[0, 0].item() / rate)


def keep_freed_memory() -> None:
    """Make malloc reuse the gradients' memory, as an accelerator's caching allocator does.

    Otherwise it returns that memory to the kernel after every step, and each step pays for page faults.
    """
    libc = ctypes.CDLL(None)
    libc.mallopt(M_MMAP_THRESHOLD, 32 << 20)  # the most that it accepts
    libc.mallopt(M_TRIM_THRESHOLD, -1)
