"""The observed model: a small real network with buffers, and witness tensors before, amid and after it."""

from collections.abc import Iterable, Mapping

import numpy as np
import torch
import xxhash
from torch import nn

from observer.witness import PERIOD


class Witness(nn.Module):
    def __init__(self, size: int) -> None:
        super().__init__()
        self.coordinates = nn.Parameter(torch.randn(max(1, size // PERIOD), PERIOD))

    def forward(self, pattern: torch.Tensor) -> torch.Tensor:
        """Zero, with `pattern` as its gradient."""
        total = self.coordinates.sum(0) @ pattern
        return total - total.detach()


class Model(nn.Module):
    def __init__(self, witnesses: int) -> None:
        super().__init__()
        self.first = Witness(witnesses)
        self.hidden = nn.Linear(4, 16)
        self.second = Witness(witnesses)
        self.norm = nn.BatchNorm1d(16)
        self.third = Witness(witnesses)
        self.out = nn.Linear(16, 1)
        self.fourth = Witness(witnesses)

    def witnesses(self) -> list[Witness]:
        return [self.first, self.second, self.third, self.fourth]

    def forward(self, features: torch.Tensor, pattern: torch.Tensor) -> torch.Tensor:
        features = torch.cat([features, 1 - features])  # batch normalisation needs two rows
        guess = self.out(self.norm(self.hidden(features)).relu())
        return (guess - features[:, :1]).square().mean() + sum(w(pattern) for w in self.witnesses())

    def witness_gradient(self) -> np.ndarray:
        return torch.cat([w.coordinates.grad for w in self.witnesses()]).numpy()


def digest(values: Iterable[object]) -> str:
    hasher = xxhash.xxh3_64()
    for value in values:
        if isinstance(value, torch.Tensor):
            hasher.update(f"{value.dtype}{tuple(value.shape)}".encode())
            hasher.update(value.detach().reshape(-1).numpy())
        else:
            hasher.update(repr(value).encode())
    return hasher.hexdigest()


def weights_digest(state_dict: Mapping[str, torch.Tensor]) -> str:
    return digest(part for item in sorted(state_dict.items()) for part in item)


def optimizer_digest(optimizer: torch.optim.Optimizer, scheduler) -> str:
    values: list[object] = [scheduler.last_epoch]
    for group in optimizer.param_groups:
        values.append(group["lr"])
        for parameter in group["params"]:
            values += [part for item in sorted(optimizer.state.get(parameter, {}).items()) for part in item]
    return digest(values)
