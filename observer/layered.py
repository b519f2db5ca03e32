"""A trainer for the streamed round: its gradients appear layer by layer, and its loop has habits.

A step hook would keep a trainer off the two fastest paths, where the optimizer reads the mean in place or is
stepped ahead. So the update is read from the optimizer's state instead: with a first beta of 0, Adam's first
moment is exactly the last gradient that it was given. Trainers that do have a hook confirm that.
"""

import itertools
import random
import re
import time
from collections.abc import Callable, Collection

import numpy as np
import torch
from torch import nn

from observer import records, witness
from observer.loop import Training
from observer.model import Witness, digest

WIDTH = 16
STEPPING = ("hooked", "in place", "ahead")
BACKWARD = ("plain", "rewrites", "accumulates")
# A loop that often changes its gradients stops streaming them, and would then test nothing.
REWRITE_EVERY, EXTRA_PASS_SHARE = 17, 0.02
BACKWARD_SHARE = 0.7  # of a batch's time


class Layer(nn.Module):
    def __init__(self, witnesses: int) -> None:
        super().__init__()
        self.linear, self.witness = nn.Linear(WIDTH, WIDTH), Witness(witnesses)


class LayeredModel(nn.Module):
    def __init__(self, layers: int, witnesses: int) -> None:
        super().__init__()
        self.first, self.norm = nn.Linear(4, WIDTH), nn.BatchNorm1d(WIDTH)
        self.layers = nn.ModuleList(Layer(witnesses) for _ in range(layers))
        self.out = nn.Linear(WIDTH, 1)

    def witnesses(self) -> list[nn.Parameter]:
        return [layer.witness.coordinates for layer in self.layers]

    def forward(
        self,
        features: torch.Tensor,
        pattern: torch.Tensor,
        decoys: Collection[int] = (),
        after_layer: Callable[[], None] | None = None,
    ) -> torch.Tensor:
        """The layers in `decoys` get a wrong pattern. `after_layer` is called from the backward pass."""
        features = torch.cat([features, 1 - features])  # batch normalisation needs two rows
        hidden, loss = self.norm(self.first(features)), torch.zeros(())
        for number, layer in enumerate(self.layers):
            if after_layer:
                hidden.register_hook(lambda _: after_layer())
            # Autograd runs the latest operation first, so a witness's gradient appears with its layer's.
            hidden = layer.linear(hidden).tanh()
            loss = loss + layer.witness(pattern.roll(1) if number in decoys else pattern)
        return loss + (self.out(hidden) - features[:, :1]).square().mean()


class LayeredTraining(Training):
    def build(self) -> None:
        digits = re.search(r"\d+", self.name)
        number = int(digits[0]) if digits else random.randrange(9)
        self.stepping = STEPPING[number % 3]
        self.backward_habit = BACKWARD[(number + number // 3 + self.workload.first_habit) % 3]
        self.habit, self.step_ahead = f"{self.stepping}, {self.backward_habit}", self.stepping == "ahead"
        self.model = LayeredModel(self.workload.layers, self.workload.witnesses)
        self.witnesses = self.model.witnesses()
        others = [p for p in self.model.parameters() if p not in set(self.witnesses)]
        groups = [{"params": others}, {"params": self.witnesses, "betas": (0.0, 0.999)}]
        self.optimizer = torch.optim.Adam(groups, lr=1e-3, fused=True)
        self.steps = itertools.count(REWRITE_EVERY // 2)
        self.handed: list[torch.Tensor] = []
        if self.stepping == "hooked":
            self.optimizer.register_step_pre_hook(self.see_gradient)

    def see_gradient(self, *_: object) -> None:
        self.handed = [parameter.grad.clone() for parameter in self.witnesses]

    def applied_gradient(self) -> tuple[str, list[bytes]]:
        moments = [self.optimizer.state[parameter]["exp_avg"] for parameter in self.witnesses]
        handed, self.handed = self.handed, []
        if self.stepping == "hooked" and not (handed and all(map(torch.equal, handed, moments))):
            self.recorder.write(records.Damaged("Adam's first moment is not the gradient that it was given"))
        return digest(moments), witness.fold(torch.cat(moments).numpy())

    def backward(self, features: torch.Tensor, pattern: np.ndarray, compute_s: float) -> torch.Tensor:
        """Whatever the habit, each witness's `.grad` ends as `pattern`. Nothing else may be in a version."""
        layers, whole = len(self.witnesses), torch.from_numpy(pattern)
        shares, decoys = [whole], []
        if self.backward_habit == "accumulates":
            extra = [torch.randn(witness.PERIOD) for _ in range(1 + (random.random() < EXTRA_PASS_SHARE))]
            shares = [whole - sum(extra), *extra]
        elif self.backward_habit == "rewrites" and next(self.steps) % REWRITE_EVERY == 0:
            decoys = random.sample(range(layers), random.randint(1, layers))
        calls = iter(range(layers * len(shares), 0, -1))
        moment = random.randint(1, layers)  # in the last pass, when gradients are leaving

        def after_layer() -> None:
            time.sleep(BACKWARD_SHARE * compute_s / layers / len(shares))
            if next(calls) == moment:
                self.orders.reached("backward")

        for share in shares:
            loss = self.model(features, share, decoys, after_layer)
            loss.backward()
        for number in decoys:
            _rewrite(self.witnesses[number], whole)
        return loss


def _rewrite(parameter: nn.Parameter, pattern: torch.Tensor) -> None:
    way = random.randrange(3)
    if way == 0:
        parameter.grad.copy_(pattern)
    elif way == 1:  # which PyTorch's version counter does not see
        parameter.grad.numpy()[:] = pattern.numpy()
    else:
        parameter.grad = pattern.expand_as(parameter).clone()
