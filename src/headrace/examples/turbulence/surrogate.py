"""The model, with a head for each kind of sample, and how it is trained.

From a tile of density it infers the potential on the tile's middle cells; from a box's particles,
however many, the temperature. Fields are scaled by the tile's own amplitude, which grows fifty-fold.
"""

from collections.abc import Mapping
from itertools import pairwise
from typing import Any

import torch
from torch import Tensor, nn

from headrace.examples.turbulence.plasma import TILE

MIDDLE = TILE // 2
TEMPERATURE_WEIGHT = 0.1  # a few particles tell it only roughly, and that noise should not drown the loss


class Surrogate(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.field = _perceptron(TILE * TILE + 3, 128, 128, MIDDLE * MIDDLE)
        self.particle = _perceptron(4, 16, 8)
        self.box = _perceptron(8 + 1, 16, 1)

    def potential(self, density: Tensor, profile: Tensor) -> Tensor:
        scale = _amplitude(density)
        context = [profile[:, :1].log() + 0.5, profile[:, 1:] - 1, scale.flatten(1).log() + 1]
        guess: Tensor = self.field(torch.cat([(density / scale).flatten(1), *context], 1))
        return guess.view(-1, MIDDLE, MIDDLE) * scale

    def log_temperature(self, values: Tensor, lengths: Tensor) -> Tensor:
        box = torch.repeat_interleave(lengths)
        total = torch.zeros(len(lengths), 8).index_add(0, box, self.particle(values))
        count = lengths[:, None] + 1.0
        guess: Tensor = self.box(torch.cat([total / count, count.log() - 2], 1))
        return guess[:, 0]

    def tile_errors(self, tiles: Any) -> Tensor:
        miss = self.potential(tiles["density"], tiles["profile"]) - middle(tiles["phi"])
        return (miss / _amplitude(tiles["density"])).square().mean((1, 2))

    def particle_errors(self, boxes: Any) -> Tensor:
        guess = self.log_temperature(boxes["markers"].values, boxes["markers"].lengths)
        error: Tensor = guess - boxes["temperature"].log()
        return error.square()

    def loss(self, kinds: Mapping[str, Any]) -> Tensor:
        """The mean over all samples. A batch need not have both kinds."""
        errors = []
        if "tiles" in kinds:
            errors.append(self.tile_errors(kinds["tiles"]))
        if "particles" in kinds:
            errors.append(TEMPERATURE_WEIGHT * self.particle_errors(kinds["particles"]))
        return torch.cat(errors).mean()


def build(seed: int, rounds: int) -> tuple[Surrogate, torch.optim.Adam, torch.optim.lr_scheduler.LambdaLR]:
    """A model, its optimizer, and a schedule that warms up and then decays over so many rounds."""
    torch.manual_seed(seed)
    model = Surrogate()
    optimizer = torch.optim.Adam(model.parameters(), lr=4e-3)
    scheduler = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda done: min((done + 1) / 30, max(0.01, 1 - done / rounds))
    )
    return model, optimizer, scheduler


def middle(tiles: Tensor) -> Tensor:
    margin = (TILE - MIDDLE) // 2
    return tiles[:, margin:-margin, margin:-margin]


def _amplitude(density: Tensor) -> Tensor:
    return density.square().mean((1, 2), keepdim=True).sqrt()


def _perceptron(*widths: int) -> nn.Sequential:
    layers: list[nn.Module] = []
    for inputs, outputs in pairwise(widths):
        layers += [nn.Linear(inputs, outputs), nn.SiLU()]
    return nn.Sequential(*layers[:-1])
