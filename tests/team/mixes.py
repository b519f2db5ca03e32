"""A *mix*: a random model, optimizer and schedule, which a team and plain PyTorch both train."""

import random
from dataclasses import dataclass

import numpy as np
import torch
from torch import nn
from torch.optim import lr_scheduler

WIDTH, HIDDEN, POINTS = 10, 28, 12  # neither width divides by 3, so shards are uneven
LAYOUTS = [
    "ddp1",
    "ddp2",
    "ddp3",
    "fsdp1",
    "fsdp2",
    "fsdp3",
    "tp2",
    "domain2",
    "domain3",
    "both4",
    "plain3",
    "alone1",
    "hybrid4",
]
OPTIMIZERS = [
    ("SGD", {"lr": 0.05}),
    ("SGD", {"lr": 0.02, "momentum": 0.9, "nesterov": True, "weight_decay": 0.01}),
    ("Adam", {"amsgrad": True}),
    ("AdamW", {}),
    ("AdamW", {"foreach": True}),
    ("AdamW", {"fused": True}),
    ("Adadelta", {}),
    ("Adagrad", {}),
    ("Adamax", {}),
    ("NAdam", {}),
    ("RAdam", {}),
    ("RMSprop", {"lr": 1e-3, "momentum": 0.5, "centered": True}),
]
SCHEDULES = {
    "none": lambda optimizer: None,
    "step": lambda optimizer: lr_scheduler.StepLR(optimizer, 3, 0.7),
    "cosine": lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, 40),
    "lambda": lambda optimizer: lr_scheduler.LambdaLR(optimizer, lambda step: min(1, (step + 1) / 8)),
    "plateau": lambda optimizer: lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.7, patience=1),
}


@dataclass(frozen=True)
class Mix:
    optimizer: int = 3
    schedule: str = "cosine"
    clip_norm: float | None = 0.25
    ema_decay: float | None = None
    sizes: tuple[int, ...] = (3, 1, 2)
    passes: int = 1  # backward passes over each batch
    freezes: bool = False
    hidden: int = HIDDEN
    dtype: torch.dtype = torch.float64

    @classmethod
    def drawn(cls, draw: random.Random):
        return cls(
            draw.randrange(len(OPTIMIZERS)),
            draw.choice([*SCHEDULES]),
            draw.choice([None, 0.25, 2.0]),
            draw.choice([None, 0.9]),
            tuple(draw.choices(range(1, 6), k=3)),
            draw.choice([1, 1, 2]),
            draw.random() < 0.3,
            draw.choice([HIDDEN, 100 * HIDDEN]),  # the larger is sent from hooks
        )

    def model(self, seed=0):
        torch.manual_seed(seed)
        model = Model(self.hidden).to(self.dtype)
        model.blocks[0].up.bias.requires_grad_(not self.freezes)
        return model

    def optimizing(self, model):
        kinds = {}  # one call cannot mix plain tensors and DTensors, or meshes
        for name, parameter in model.named_parameters():
            kinds.setdefault("blocks" in name, []).append(parameter)
        name, options = OPTIMIZERS[self.optimizer]
        optimizer = getattr(torch.optim, name)([{"params": some} for some in kinds.values()], **options)
        return optimizer, SCHEDULES[self.schedule](optimizer)


class Block(nn.Module):
    def __init__(self, hidden):
        super().__init__()
        self.up, self.down, self.scale = nn.Linear(WIDTH, hidden), nn.Linear(hidden, WIDTH), HIDDEN / hidden

    def forward(self, x):
        mixed = x + x.mean(1, keepdim=True)  # the mean couples the domain's parts
        return x + self.scale * self.down(self.up(mixed).tanh())


class Model(nn.Module):
    def __init__(self, hidden):
        super().__init__()
        self.blocks, self.head = nn.Sequential(*(Block(hidden) for _ in range(3))), nn.Linear(WIDTH, 1)
        self.register_buffer("level", torch.zeros(WIDTH))  # a statistic

    def forward(self, x, level):
        if self.training and level is not None:
            self.level += 0.1 * (level - self.level)
        return self.head(self.blocks(x)).clone()  # FSDP warns of a view


def samples_of(keys):
    return np.stack([np.random.default_rng(key).standard_normal((POINTS, WIDTH)) for key in keys])


def loss_of(model, x, divide=lambda x: x, counts=True):
    level, x = x.mean((0, 1)) if counts else None, divide(x)
    return (model(x, level) - x.sin().mean(-1, keepdim=True)).square().mean()


def train_plainly(mix, batches):
    """The weights, and their moving average, after one process has taken a step on each batch."""
    optimizer, scheduler = mix.optimizing(model := mix.model())
    average = {name: p.detach().clone() for name, p in model.named_parameters()}
    for number, keys in enumerate(batches, 1):
        (loss := loss_of(model, torch.from_numpy(samples_of(keys)).to(mix.dtype))).backward()
        if mix.clip_norm:
            nn.utils.clip_grad_norm_(model.parameters(), mix.clip_norm)
        optimizer.step()
        optimizer.zero_grad()
        if scheduler:
            scheduler.step(*[loss.item()] * (mix.schedule == "plateau"))
        for name, parameter in model.named_parameters():
            average[name].lerp_(parameter.detach(), max(1 - (mix.ema_decay or 0), 1 / number))
    return model.state_dict(), model.state_dict() | average
