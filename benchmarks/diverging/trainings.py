"""Trains small models in plain PyTorch on streams with replay, some with a change of regime or a wrong rate.

Each run is labelled by its true error, which no verdict sees: the squared error on fresh draws from the whole
stream so far, over that of answering 0.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from statistics import median

import torch
from torch import Tensor, nn

from headrace.trainer.loop.metrics import weight_size

REGIMES = (
    "steady",
    "ramp",
    "new law",
    "jump",
    "growth",
    "growth and new law",
    "bursts",
    "decay",
    "wider inputs",
)
POINTS = 8  # of a sample, each with four inputs
AFTER = 150  # versions that follow the event
WITHIN = 50


class Across(nn.Conv1d):
    def forward(self, input: Tensor) -> Tensor:
        return super().forward(input.mT).mT


MODELS: dict[str, Callable[[], list[nn.Module]]] = {
    "gelu": lambda: [nn.GELU(), nn.Linear(32, 32), nn.GELU()],
    "relu": lambda: [nn.ReLU(), nn.Linear(32, 32), nn.ReLU(), nn.Linear(32, 32), nn.ReLU()],
    "tanh": lambda: [nn.Tanh(), nn.Linear(32, 32), nn.Tanh()],
    "convolution": lambda: [nn.SiLU(), Across(32, 32, 3, padding=1), nn.SiLU()],
    "attention": lambda: [nn.TransformerEncoderLayer(32, 2, 32, 0.0, batch_first=True, norm_first=True)],
}
OPTIMIZERS: dict[str, Callable[..., torch.optim.Optimizer]] = {
    "adamw": lambda weights: torch.optim.AdamW(weights, 3e-3, fused=True),
    "sgd": lambda weights: torch.optim.SGD(weights, 0.02, momentum=0.9),
    "rmsprop": lambda weights: torch.optim.RMSprop(weights, 1e-3),
}
LOSSES: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "squared": lambda out, y: (out[..., 0] - y).square().mean(),
    "absolute": lambda out, y: (out[..., 0] - y).abs().mean(),
    "relative": lambda out, y: (out[..., 0] - y).norm() / y.norm(),
    "likelihood": lambda out, y: nn.functional.gaussian_nll_loss(out[..., 0], y, out[..., 1].square() + 0.01),
}


@dataclass
class Training:
    kind: dict[str, str | float]
    losses: list[float] = field(default_factory=list)
    sizes: list[dict[str, float]] = field(default_factory=list)  # the largest value in each fresh field
    weight_sizes: list[float] = field(default_factory=list)
    label: str = "sound"  # or "diverged"; or "set back", by a wrong rate, to no worse than untrained
    onset: int = 0  # the first version that was worse than untrained


class Stream:
    def __init__(self, regime: str, event: int, random: Random) -> None:
        self._regime, self._event = regime, event
        self._factor, self._over = 10 ** random.uniform(0.3, 3), random.choice((20, 60, 150))

    def draw(self, versions: Tensor) -> tuple[Tensor, Tensor]:
        """One sample from the time of each version."""
        regime, since = self._regime, (versions - self._event)[:, None].float()
        x, is_late = torch.randn(len(versions), POINTS, 4), (since >= 0).float()
        if regime == "wider inputs":
            x *= self._factor ** (is_late[..., None] / 2)
        turn = since / 100 if regime == "ramp" else 2.5 * is_late * ("new law" in regime)
        x[..., 3] = turn
        y = turn.cos() * x[..., 0] + (1 + turn).sin() * (x[..., 1] * x[..., 2]).tanh()
        power = {
            "jump": is_late,
            "growth": (since / self._over).clamp(0, 1),
            "growth and new law": (versions[:, None] / self._over).clamp(0, 1) - 1,
            "bursts": is_late * (since % 60 < self._over / 5),
            "decay": -(since / self._over).clamp(0, 1),
        }.get(regime, 0.0)
        return x, self._factor**power * (y + 0.03 * torch.randn_like(y))


def train(seed: int) -> Training:
    """An odd seed has its rate raised by mistake, at once or over some versions."""
    torch.manual_seed(seed)
    random = Random(seed)
    regime, shape, method = map(random.choice, (REGIMES, list(MODELS), ["adamw", *OPTIMIZERS]))
    measure, clips = random.choice(["squared", "squared", *LOSSES]), random.random() < 0.5
    event, mistake = random.randrange(200, 400), 10 ** random.uniform(1, 3.5) if seed % 2 else 1.0
    wrong_from, over = event + (seed % 2) * random.choice((0, 200)), random.choice((1, 1, 100))
    stream, model = (
        Stream(regime, event, random),
        nn.Sequential(nn.Linear(4, 32), *MODELS[shape](), nn.Linear(32, 2)),
    )
    optimizer, errors = OPTIMIZERS[method](model.parameters()), {}
    run = Training({"regime": regime, "model": shape, "optimizer": method, "loss": measure, "rate": mistake})
    half = random.choice((1, 4, 16))
    for version in range(wrong_from + AFTER):
        if wrong_from <= version < wrong_from + over:
            optimizer.param_groups[0]["lr"] *= mistake ** (1 / over)
        x, y = stream.draw(torch.cat([torch.full([half], version), torch.randint(version + 1, [half])]))
        run.weight_sizes.append(weight_size(optimizer.param_groups[0]["params"], version))
        optimizer.zero_grad()
        (loss := LOSSES[measure](model(x), y)).backward()
        if nn.utils.clip_grad_norm_(model.parameters(), 1.0 if clips else math.inf).isfinite():
            optimizer.step()
        run.losses.append(loss.item())
        run.sizes.append({"x": x[:half].abs().max().item(), "y": y[:half].abs().max().item()})
        if version >= event - 10 and version % 2 == 0:
            errors[version] = _true_error(model, *stream.draw(torch.linspace(0, version, 128).long()))
    for version, error in errors.items():
        following = [errors[each] for each in range(version, version + WITHIN, 2) if each in errors]
        if error > 1 and median(following) > 1 and version + WITHIN <= len(run.losses):
            run.label, run.onset = "diverged" if median(following) > 10 else "set back", version
            if run.label == "diverged":
                return run
    if mistake > 1 and max(errors.values()) > 1:
        run.label = "set back"
    return run


@torch.no_grad()
def _true_error(model: nn.Module, x: Tensor, y: Tensor) -> float:
    return ((model(x)[..., 0] - y).square().mean() / y.square().mean()).nan_to_num(math.inf).item()
