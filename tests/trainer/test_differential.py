"""One replica against plain PyTorch on the same batches, over mixes that are drawn at random.

Each goes through batches that do not count, updates that are repeated, a resume and an export.
`HEADRACE_MIXES=200` runs so many.
"""

import os
import random

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks
from tests.trainer.test_like_pytorch import FORMATS, exported

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")]
OPTIMIZERS = [
    (optim.SGD, {}),
    (optim.SGD, {"momentum": 0.9, "nesterov": True, "weight_decay": 0.1}),
    (optim.SGD, {"momentum": 0.5, "foreach": True}),
    (optim.Adam, {"amsgrad": True}),
    (optim.Adam, {"fused": True}),
    (optim.AdamW, {"foreach": True, "maximize": True}),
    (optim.RMSprop, {"centered": True, "momentum": 0.5}),
    *((kind, {}) for kind in (optim.Adagrad, optim.Adadelta, optim.Adamax, optim.NAdam, optim.RAdam)),
    *((kind, {}) for kind in (optim.ASGD, optim.Rprop, optim.Adafactor)),
]
SCHEDULERS = [
    lambda o: None,
    lambda o: schedules.MultiStepLR(o, [2, 7], 0.5),
    lambda o: schedules.LambdaLR(o, lambda step: 1 / (1 + step)),
    lambda o: schedules.CosineAnnealingWarmRestarts(o, 3, 2),
    lambda o: schedules.OneCycleLR(o, 0.02, 20, cycle_momentum=False),
    lambda o: schedules.CyclicLR(o, 0.001, 0.02, 3, mode="triangular2", cycle_momentum=False),
    lambda o: schedules.ReduceLROnPlateau(o, factor=0.5, patience=1),
    lambda o: schedules.SequentialLR(o, [schedules.LinearLR(o), schedules.ExponentialLR(o, 0.8)], [5]),
    lambda o: schedules.ChainedScheduler([schedules.ConstantLR(o, 0.5, 6), schedules.ExponentialLR(o, 0.9)]),
]
NORMS = [nn.Identity, nn.BatchNorm2d, lambda channels: nn.InstanceNorm2d(channels, track_running_stats=True)]


class Net(nn.Module):
    """A hook sets `level`, the forward pass moves `drift`, and only some batches use `rare`."""

    def __init__(self, norm):
        super().__init__()
        self.body = nn.Sequential(nn.Conv2d(3, 4, 3, bias=False), norm(4), nn.Tanh(), nn.Flatten())
        self.head, self.rare = nn.Linear(36, 300), nn.Parameter(torch.ones(300))
        self.register_buffer("level", torch.zeros(()))
        self.register_buffer("drift", torch.zeros(()))

    def forward(self, x, is_rare):
        self.drift.lerp_(x.mean(), 0.1)
        y = self.head(self.body(x - self.level - self.drift))
        return (y * self.rare if is_rare else y).square().mean()


class Mix:
    """In double precision, so that a step that magnifies rounding does not hide a mistake."""

    def __init__(self, seed, joins):
        draw, self.seed = random.Random(seed), seed
        torch.manual_seed(seed)
        self.model = Net(draw.choice(NORMS)).double().to(memory_format=draw.choice([*FORMATS.values()]))
        (kind, options), (first, *rest) = draw.choice(OPTIMIZERS), self.model.parameters()
        self.optimizer = kind([{"params": [first], "lr": 0.02}, {"params": rest}], lr=0.01, **options)
        self.scheduler = draw.choice(SCHEDULERS)(self.optimizer)
        self.scaler = torch.amp.GradScaler("cpu", growth_interval=3, enabled=draw.random() < 0.5)
        self.clip_norm, ahead = draw.choice([(None, False), (None, True), (0.1, False)])
        self.has_hooks, self.ema_decay = not ahead and draw.random() < 0.6, draw.choice([None, 0.6])
        self.replica, self.history, self.calls = None, [], 0
        if not ahead:
            self.optimizer.register_step_post_hook(self._count)
        if joins:
            self.replica = TorchReplica(
                *(self.model, self.optimizer, self.scheduler, self.clip_norm),
                step_ahead=ahead,
                ema_decay=self.ema_decay,
                averaged_buffers={"drift": "mean"},
                hooks=StepHooks(self._before, self._after) if self.has_hooks else StepHooks(),
            )
            self.scaling = Scaling(self.scaler, self.optimizer)

    def train(self, steps):
        for step in steps:
            draw = random.Random(f"{self.seed}/{step}")
            x = torch.randn(2, 3, 5, 5, generator=torch.Generator().manual_seed(step)).double()
            is_repeated, is_rare, is_lost_first = (draw.random() < 0.4 for _ in range(3))
            if self.replica and is_lost_first:
                self._compute(x, is_rare)
                self.replica.discard()
            loss = self._compute(x, is_rare)
            self._apply(loss, is_repeated) if self.replica else self._step(loss)

    def _before(self, _):
        self.model.head.bias.grad.mul_(0.5)

    def _after(self, _):
        self.model.level += 0.1
        self.model.head.weight.data.clamp_(-0.15, 0.15)

    def _count(self, *_):
        self.calls += 1

    def _compute(self, x, is_rare):
        self.model.zero_grad()
        self.scaler.scale(loss := self.model(x, is_rare)).backward()
        return loss.item()

    def _apply(self, loss, is_repeated):
        vector = np.empty(self.replica.spec.elements, self.replica.spec.dtype)
        assert self.scaling.unscale(loss) and self.replica.write_gradient(vector, 2)
        self.replica.discard()
        self.replica.keep_copy()
        self.replica.apply(vector / 2, loss)
        if is_repeated:
            first = self.replica.digest()
            self.replica.repeat(vector / 2, loss)
            assert self.replica.digest() == first

    def _step(self, loss):
        self.scaler.unscale_(self.optimizer)
        if self.clip_norm:
            nn.utils.clip_grad_norm_(self.model.parameters(), self.clip_norm)
        if self.has_hooks:
            self._before(self.optimizer)
        self.optimizer.step()
        if self.has_hooks:
            self._after(self.optimizer)
        self.history.append(self.model.head.weight.detach().clone())
        self.scaler.update()
        if self.scheduler:
            self.scheduler.step(*[loss] * isinstance(self.scheduler, schedules.ReduceLROnPlateau))


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEADRACE_MIXES", 20))))
def test_a_mix_gives_plain_pytorchs_weights(seed):
    plain, first, resumed, outside = (Mix(seed, joins) for joins in (False, True, True, False))
    first.train(range(4))
    resumed.replica.load(first.replica.save())
    resumed.train(range(4, 8))
    plain.train(range(8))
    torch.testing.assert_close(resumed.model.state_dict(), plain.model.state_dict())
    assert first.calls + resumed.calls == plain.calls
    if plain.ema_decay:
        average = sum(plain.history[:2]) / 2
        for weight in plain.history[2:]:
            average = 0.6 * average + 0.4 * weight
        torch.testing.assert_close(resumed.replica.state.averaged()["head.weight"], average)

    saved = exported(resumed.replica)
    for mix in (first, resumed):
        mix.replica.close()
    for name in ("model", "optimizer", "scheduler"):
        if part := getattr(outside, name):
            part.load_state_dict(saved[name])
    for mix in (plain, outside):
        mix.train(range(8, 12))
    torch.testing.assert_close(outside.model.state_dict(), plain.model.state_dict())
