"""A model in which every gradient can be seen.

Each gradient has a column of its own, and is zero elsewhere. Adam's first moment, with beta1 = 0, is then
the mean that made the last version. With a huge eps and rate Adam is linear, so the weights count how often,
and with what weight, each gradient has ever been applied. Every row of every layer has a copy, shifted and
scaled, so a gradient that is in only some slices shows too.
"""

import time
import zlib
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch.optim.lr_scheduler import LambdaLR, LRScheduler

import headrace

LAYERS, HUGE = 3, 2.0**20


def shift(layer: int, row: int) -> int:
    return layer * 7919 + row * 104729


def scale(layer: int, row: int) -> float:
    return (-1.0 if row % 2 else 1.0) * 2.0 ** ((layer + row) % 3 - 1)


def loss_of(column: int) -> float:
    return column % 50 / 10


class Model(torch.nn.Module):
    drift: torch.Tensor

    def __init__(self, rows: int, columns: int) -> None:
        super().__init__()
        self.layers = torch.nn.ParameterList(torch.zeros(rows, columns) for _ in range(LAYERS))
        self.dense = torch.nn.Parameter(torch.randn(64))
        self.register_buffer("drift", torch.zeros(1, dtype=torch.float64))

    def forward(self, column: int, seconds: float, midway: Callable[[], None] = lambda: None) -> torch.Tensor:
        """The backward pass takes `seconds`, layer by layer, and calls `midway` between two layers."""
        total: Any = (self.dense.nan_to_num(0, 0, 0) * torch.randn(64)).sum()
        for layer, weights in enumerate(self.layers):
            total.register_hook(lambda _: time.sleep(seconds / LAYERS))
            if layer == 1:
                total.register_hook(lambda _: midway())
            rows = range(len(weights))
            chosen = weights[list(rows), [(column + shift(layer, row)) % weights.shape[1] for row in rows]]
            total = total + (chosen * torch.tensor([scale(layer, row) for row in rows])).sum()
        return torch.add(total - total.detach(), loss_of(column))

    def optimizer(self, rate: float, fused: bool, by_progress: bool) -> tuple[torch.optim.Adam, LRScheduler]:
        groups: Any = [{"params": list(self.layers), "lr": HUGE, "eps": HUGE}, {"params": [self.dense]}]
        optimizer = torch.optim.Adam(groups, lr=rate, betas=(0.0, 0.999), fused=fused or None)
        if by_progress:  # it moves the layers' rate too, so only by less than the judge's tolerance
            return optimizer, headrace.ProgressLR(optimizer, lambda done: 1 - done / 200, steps=2000)
        return optimizer, LambdaLR(optimizer, [lambda _: 1.0, lambda n: 1 / (1 + n / 100)])


def overflow_if_huge(optimizer: torch.optim.Optimizer, *_: object) -> None:
    """A step hook. It goes by the update alone, so every replica overflows at the same version."""
    (dense,) = optimizer.param_groups[1]["params"]
    if optimizer.state[dense]["exp_avg"][0] > HUGE:
        dense.data[0] = torch.inf


def own(tensor: Any) -> Any:
    return tensor.to_local() if hasattr(tensor, "to_local") else tensor


def whole(tensor: Any) -> Any:
    """Every trainer of a team must ask for it."""
    return tensor.detach().full_tensor() if hasattr(tensor, "full_tensor") else tensor.detach()


def decode(tensors: list[torch.Tensor], sign: int = 1) -> tuple[list[tuple[int, float]], float]:
    """Each column's coefficient, and the most by which any row differs from the first."""
    rows = [
        torch.roll(row, -shift(layer, at)) * (sign / scale(layer, at))
        for layer, tensor in enumerate(tensors)
        for at, row in enumerate(whole(tensor))
    ]
    columns = rows[0].nonzero().flatten()
    uneven = max(float((row - rows[0]).abs().max()) for row in rows)
    return list(zip(columns.tolist(), rows[0][columns].tolist(), strict=True)), uneven


def crc(tensors: Iterable[torch.Tensor]) -> int:
    value = 0
    for tensor in tensors:
        value = zlib.crc32(whole(tensor).contiguous().reshape(-1).numpy().data, value)
    return value


def describe(model: dict[str, Any], optimizer: dict[str, Any], scheduler: dict[str, Any]) -> dict[str, Any]:
    """Our own account of a replica, from its three state dictionaries."""
    state = [optimizer["state"][key] for key in sorted(optimizer["state"])]
    steps = sorted({int(entry["step"]) for entry in state}) or [0]
    mean, uneven = decode([entry["exp_avg"] for entry in state[:LAYERS]]) if state else ([], 0.0)
    moments = crc(entry[name] for entry in state for name in ("exp_avg", "exp_avg_sq"))
    rate = optimizer["param_groups"][1]["lr"]
    return {
        "bits": f"{crc(model[key] for key in sorted(model)):x} {moments:x} {steps} {rate:.9g}",
        "rate": rate,
        "base_rate": optimizer["param_groups"][1]["initial_lr"],
        "steps": [*steps, scheduler["last_epoch"]],
        "mean": mean,
        "uneven": uneven,
        "drift": float(model["drift"]),
    }
