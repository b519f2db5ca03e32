"""A real model and optimizer, with a gradient that costs one pass over the weights.

The loss is half the squared distance from the weights to a target that moves at every step. So the
gradient is dense, differs between trainers and steps, and keeps the weights bounded.
"""

import math
import random
from collections.abc import Mapping

import torch
import xxhash
from torch import nn

LAYERS = 4
TARGETS = 1 << 16


class Learner:
    def __init__(self, parameters: int, seed: int, name: str) -> None:
        torch.manual_seed(seed)
        width = max(1, round(math.sqrt(parameters / LAYERS)))
        self.model = nn.Sequential(*(nn.Linear(width, width) for _ in range(LAYERS)))
        self.optimizer = torch.optim.Adam(self.model.parameters(), lr=1e-3)
        self._parameters = list(self.model.parameters())
        self._gradients = [torch.zeros(parameter.numel()) for parameter in self._parameters]
        self._targets = torch.randn(width * width + TARGETS)
        self._random = random.Random(f"{seed} {name}")

    @torch.no_grad()
    def backward(self) -> torch.Tensor:
        """Set each parameter's gradient, and return the loss."""
        loss = torch.zeros(())
        for parameter, gradient in zip(self._parameters, self._gradients, strict=True):
            target = self._targets[self._random.randrange(TARGETS) :][: parameter.numel()]
            torch.sub(parameter.view(-1), target, out=gradient)
            parameter.grad = gradient.view_as(parameter)
            loss += gradient @ gradient / 2
        return loss

    def forward(self) -> torch.Tensor:
        """The same loss, for autograd."""
        distances = (
            p.view(-1) - self._targets[self._random.randrange(TARGETS) :][: p.numel()]
            for p in self._parameters
        )
        return sum(distance @ distance / 2 for distance in distances)

    @property
    def updates(self) -> int:
        """How many steps of the optimizer lie behind these weights."""
        return int(self.optimizer.state.get(self._parameters[0], {}).get("step", 0))


def digest(state: Mapping[str, torch.Tensor]) -> int:
    running = xxhash.xxh3_64()
    for name in sorted(state):
        running.update(state[name].contiguous().numpy())
    return running.intdigest()
