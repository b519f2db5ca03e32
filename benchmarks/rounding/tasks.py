"""The models and their data. A task's batches depend only on its seed."""

import math

import numpy as np
import torch
from torch import Tensor, nn

from benchmarks.learning.offline import Stream
from benchmarks.learning.roles import Experiment
from headrace.examples.turbulence.evaluate import score
from headrace.examples.turbulence.surrogate import Surrogate

CELLS, WIDTH, MODES, PATCH = 64, 32, 12, 4
TRAINED, HELD_OUT = 2000, 2000  # flows
VISCOSITY, STEP, STEPS = 0.1, 0.002, 500


class Example:
    """The turbulence example's surrogate."""

    rate = 0.004

    def __init__(self, seed: int) -> None:
        self.model, self._seed, self._experiment = Surrogate(), seed, Experiment(seed, steps=200)
        self._stream, self._picks = Stream(self._experiment), np.random.default_rng(seed)

    def next_loss(self) -> Tensor:
        return self.model.loss(self._stream.kinds(self._picks.integers(self._experiment.offered, size=64)))

    def held_out_loss(self) -> float:
        return float(score(self.model, self._seed).potential.mean())


class Burgers:
    """From a random periodic flow to the same flow once Burgers' equation has steepened it."""

    rate = 0.002

    def __init__(self, seed: int, model: nn.Module) -> None:
        self.model, self._picks = model, np.random.default_rng(seed)
        k = torch.arange(CELLS // 2 + 1)
        spectrum = torch.randn(TRAINED + HELD_OUT, len(k), dtype=torch.complex64) * 3 * CELLS / (9 + k**2)
        self._before = torch.fft.irfft(spectrum)
        for _ in range(STEPS):
            flux = torch.fft.rfft(torch.fft.irfft(spectrum).square() / 2)
            spectrum = (spectrum - STEP * 1j * k * flux) * torch.exp(-VISCOSITY * STEP * k**2)
        self._after = torch.fft.irfft(spectrum)

    def next_loss(self) -> Tensor:
        return self._loss(torch.from_numpy(self._picks.integers(TRAINED, size=8)))

    @torch.no_grad()
    def held_out_loss(self) -> float:
        return float(self._loss(torch.arange(TRAINED, TRAINED + HELD_OUT)))

    def _loss(self, flows: Tensor) -> Tensor:
        return nn.functional.mse_loss(self.model(self._before[flows]), self._after[flows])


class Fno(nn.Module):
    """A Fourier neural operator. Its weights are complex, and their gradients fall steeply with the mode."""

    def __init__(self) -> None:
        super().__init__()
        self.lift, self.project = nn.Linear(1, WIDTH), nn.Linear(WIDTH, 1)
        self.local = nn.ModuleList(nn.Linear(WIDTH, WIDTH) for _ in range(3))
        self.spectral = nn.ParameterList(
            torch.randn(WIDTH, WIDTH, MODES, dtype=torch.complex64) / WIDTH**2 for _ in self.local
        )

    def forward(self, flow: Tensor) -> Tensor:
        x = self.lift(flow[..., None])
        for local, weights in zip(self.local, self.spectral, strict=True):
            mixed = (torch.fft.rfft(x, dim=1)[:, :MODES].mT[:, :, None] * weights).sum(1)
            x = nn.functional.gelu(local(x) + torch.fft.irfft(mixed, CELLS).mT)
        return torch.flatten(self.project(x), 1)


class Transformer(nn.Module):
    """An encoder over patches of the flow."""

    def __init__(self) -> None:
        super().__init__()
        self.embed, self.head = nn.Linear(PATCH, WIDTH), nn.Linear(WIDTH, PATCH)
        self.position = nn.Parameter(torch.randn(CELLS // PATCH, WIDTH) / math.sqrt(WIDTH))
        self.layers = nn.Sequential(
            *(
                nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, 0, "gelu", batch_first=True, norm_first=True)
                for _ in range(3)
            )
        )

    def forward(self, flow: Tensor) -> Tensor:
        tokens = self.embed(flow.view(len(flow), -1, PATCH)) + self.position
        return torch.flatten(self.head(self.layers(tokens)), 1)


def make(name: str, seed: int) -> Example | Burgers:
    torch.manual_seed(seed)
    return Example(seed) if name == "example" else Burgers(seed, Fno() if name == "fno" else Transformer())
