"""How many more versions training needs if each mean is applied one version late. It runs offline.

The data is forced two-dimensional turbulence, from a spectral solver. A Fourier neural operator and a
transformer each learn the vorticity a quarter of a time unit on. `late` takes each gradient at the weights
of the version before, and `extrapolated` at those weights plus the last update once more. Each way's rate
and beta1 are tuned on one seed, and then run on three others. journal/late-mean.md has the results.
"""

import argparse
import copy
import math
from functools import cache, partial
from typing import Any

import torch
from torch import Tensor, nn

GRID, CELLS, PATCH, BATCH = 64, 32, 4, 32
VISCOSITY, DRAG, FORCED_MODE = 3e-3, 0.1, 4
TIME_STEP, STEPS_APART, SPIN_UP, SNAPSHOTS = 0.0125, 20, 60, 200
WAYS = ("in_step", "late", "extrapolated")
BETAS = (0.0, 0.5, 0.8, 0.9, 0.95)


def turbulence(flows: int, snapshots: int) -> Tensor:
    """Kolmogorov flows' vorticity, by flow and time. Each is cut to the modes of the coarser grid."""
    torch.manual_seed(0)
    kx, ky = torch.fft.fftfreq(GRID, 1 / GRID)[:, None], torch.fft.rfftfreq(GRID, 1 / GRID)
    squares = kx**2 + ky**2
    kept, inverse = squares < (GRID / 3) ** 2, 1 / squares.clamp(min=1)
    slopes = torch.stack([1j * ky * inverse, -1j * kx * inverse, 1j * kx + 0 * ky, 1j * ky + 0 * kx])
    waves = torch.cos(FORCED_MODE * torch.arange(GRID) * 2 * math.pi / GRID)
    force = torch.fft.rfft2(-FORCED_MODE * waves.expand(GRID, GRID))
    damping = VISCOSITY * squares + DRAG

    def change(vorticity: Tensor) -> Tensor:
        u, v, by_x, by_y = torch.fft.irfft2(slopes[:, None] * vorticity)
        return force - kept * torch.fft.rfft2(u * by_x + v * by_y) - damping * vorticity

    now, found = torch.fft.rfft2(20 * torch.randn(flows, GRID, GRID)) * (squares < 36) * (squares > 0), []
    for _ in range(SPIN_UP + snapshots):
        for _ in range(STEPS_APART):
            now = now + TIME_STEP * change(now + TIME_STEP / 2 * change(now + TIME_STEP / 3 * change(now)))
        low = torch.cat([now[:, : CELLS // 2], now[:, -CELLS // 2 :]], 1)[..., : CELLS // 2 + 1]
        found.append(torch.fft.irfft2(low))
    fields = torch.stack(found[SPIN_UP:], 1)
    return fields / fields.std()


class Fno(nn.Module):
    def __init__(self, width: int = 16, modes: int = 8) -> None:
        super().__init__()
        self.lift, self.project = nn.Conv2d(2, width, 1), nn.Conv2d(width, 1, 1)
        self.local = nn.ModuleList(nn.Conv2d(width, width, 1) for _ in range(3))
        self.spectral = nn.ParameterList(
            torch.randn(2 * modes, modes, width, width, 2) / width**2 for _ in self.local
        )
        self._rows = torch.arange(-modes, modes) % CELLS
        self._force = torch.cos(FORCED_MODE * torch.arange(CELLS) * 2 * math.pi / CELLS)

    def forward(self, field: Tensor) -> Tensor:
        x = self.lift(torch.stack([field, self._force.expand_as(field)], 1))
        for local, weights in zip(self.local, self.spectral, strict=True):
            low = torch.fft.rfft2(x)[..., : weights.shape[1]].index_select(2, self._rows)
            mixed = torch.einsum("bixy,xyio->boxy", low, torch.view_as_complex(weights))
            modes = mixed.new_zeros(*mixed.shape[:2], CELLS, mixed.shape[3]).index_add(2, self._rows, mixed)
            x = nn.functional.gelu(local(x) + torch.fft.irfft2(modes, (CELLS, CELLS)))
        return field + self.project(x)[:, 0]


class Transformer(nn.Module):
    def __init__(self, width: int = 48) -> None:
        super().__init__()
        self.patches = nn.Conv2d(1, width, 2 * PATCH, PATCH, PATCH // 2, padding_mode="circular")
        self.places = nn.Parameter(0.1 * torch.randn((CELLS // PATCH) ** 2, width))
        layer = partial(nn.TransformerEncoderLayer, width, 3, 2 * width, 0, "gelu")
        self.layers = nn.Sequential(*(layer(batch_first=True, norm_first=True) for _ in range(3)))
        self.head = nn.Linear(width, PATCH**2)

    def forward(self, field: Tensor) -> Tensor:
        tokens = self.layers(self.patches(field[:, None]).flatten(2).mT + self.places)
        changes = self.head(tokens).mT.unflatten(2, (CELLS // PATCH, -1))
        return field + nn.functional.pixel_shuffle(changes, PATCH)[:, 0]


MODELS = {"fno": Fno, "transformer": Transformer}


def held_out_loss(
    fields: Tensor, name: str, way: str, steps: int, rate: float, beta1: float, seed: int
) -> float:
    """The last four flows are held out. The rate warms up, and then falls to 0 at the last step."""
    torch.manual_seed(seed)
    model = MODELS[name]()
    seen = copy.deepcopy(model)  # the weights that gradients are taken at
    pairs = [*zip(model.parameters(), seen.parameters(), strict=True)]
    optimizer = torch.optim.Adam(model.parameters(), rate, (beta1, 0.99), fused=True)
    before = [weight.detach().clone() for weight, _ in pairs]
    for step in range(steps):
        flow, at = (torch.randint(size, (BATCH,)) for size in (len(fields) - 4, fields.shape[1] - 1))
        x, y = torch.stack([fields[flow, at], fields[flow, at + 1]]).roll(int(torch.randint(CELLS, ())), 2)
        gradients = torch.autograd.grad(nn.functional.mse_loss(seen(x), y), [*seen.parameters()])
        for (weight, view), gradient, old in zip(pairs, gradients, before, strict=True):
            weight.grad = gradient
            view.data.copy_(2 * weight.data - old if way == "extrapolated" else weight.data)
            old.copy_(weight.data)
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.param_groups[0]["lr"] = rate * min((step + 1) / 50, 1 - step / steps)
        optimizer.step()
        if way == "in_step":
            seen.load_state_dict(model.state_dict())
    with torch.no_grad():
        loss = nn.functional.mse_loss(model(fields[-4:, :-1].flatten(0, 1)), fields[-4:, 1:].flatten(0, 1))
    result = round(1000 * loss.item(), 2) if loss.isfinite() else math.inf
    print(name, way, steps, f"{rate:g}", beta1, seed, result, flush=True)
    return result


def tune(fields: Tensor, name: str, way: str, steps: int) -> tuple[float, float]:
    """Walks over rates that double, and over `BETAS`, until no neighbour is better."""

    def settings(point: tuple[int, int]) -> tuple[float, float]:
        return 0.016 * 2.0 ** point[0], BETAS[point[1]]

    loss = cache(lambda point: held_out_loss(fields, name, way, steps, *settings(point), seed=0))
    best, last = (0, 3), None
    while best != last:
        last = best
        best = min([best, (best[0] - 1, best[1]), (best[0] + 1, best[1])], key=loss)
        if best == last:
            best = min([(best[0], b) for b in range(len(BETAS)) if abs(b - best[1]) <= 1], key=loss)
    return settings(best)


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks late", description=__doc__)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=[*MODELS])
    parser.add_argument("--steps", type=int, default=1000, help="of the run that is in step")
    parser.add_argument("--more", nargs="+", type=float, default=[1.2, 1.5], help="times that, if late")
    options = parser.parse_args(argv)
    torch.set_num_threads(1)
    fields, results = turbulence(flows=24, snapshots=SNAPSHOTS), {}
    print("Predicting no change gives", round(1000 * fields.diff(dim=1).square().mean().item(), 2))
    for name in options.models:
        for way in WAYS:
            lengths = [round(options.steps * each) for each in ([1] if way == "in_step" else options.more)]
            rate, beta1 = tune(fields, name, way, lengths[0])
            losses = {
                steps: [held_out_loss(fields, name, way, steps, rate, beta1, seed) for seed in (1, 2, 3)]
                for steps in lengths
            }
            results[f"{name}_{way}"] = {"rate": rate, "beta1": beta1, "losses": losses}
    return results
