"""Scores a surrogate on plasma that no rank put, at times from the whole run, and draws its guess."""

from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

import headrace
from headrace.examples.turbulence.plasma import NX, NY, TILE, Array, Plasma
from headrace.examples.turbulence.surrogate import MIDDLE, Surrogate, middle

REGIONS = ("core", "middle", "pedestal", "edge")  # equal radial bands
PHASES = ("growth", "saturation", "steady")  # equal thirds of the run
MOMENTS = 12  # held-out times in each phase


class Score(NamedTuple):
    potential: Array  # mean squared error, relative to the density's, by phase and region
    temperature: float  # mean squared error of its logarithm

    @property
    def by_region(self) -> dict[str, float]:
        return dict(zip(REGIONS, self.potential.mean(0).tolist(), strict=True))


@torch.no_grad()
def score(model: Surrogate, seed: int) -> Score:
    plasma, count = _held_out(seed), len(PHASES) * MOMENTS
    potential, temperature = [], []
    for time in (np.arange(count) + 0.5) / count:
        density, phi = plasma.fields(time)
        errors = model.tile_errors(_tensors(plasma.tiles(density, phi)))
        potential.append(errors.view(len(REGIONS), -1).mean(1).numpy())
        values, offsets, truth = map(torch.from_numpy, plasma.particles(density, time))
        boxes = {"markers": headrace.Ragged(values, offsets), "temperature": truth}
        temperature.append(model.particle_errors(boxes).mean().item())
    return Score(np.reshape(potential, (len(PHASES), MOMENTS, -1)).mean(1), float(np.mean(temperature)))


@torch.no_grad()
def draw(model: Surrogate, seed: int, path: Path, time: float = 0.8) -> None:
    from matplotlib.figure import Figure

    plasma = _held_out(seed)
    # Tiles overlap here, so that their middles cover the plasma.
    tiles = _tensors(plasma.tiles(*plasma.fields(time), stride=MIDDLE))
    truth = _mosaic(middle(tiles["phi"]))
    guess = _mosaic(model.potential(tiles["density"], tiles["profile"]))
    panels = {
        "Input: density": _mosaic(middle(tiles["density"])),
        "Truth: potential": truth,
        "Prediction": guess,
        "Error, on the same scale": guess - truth,
    }
    figure = Figure(figsize=(11, 8.2), layout="constrained")
    figure.suptitle("A surrogate trained on the stream, on plasma that it never saw")
    limit = 3 * truth.std()
    for axes, (title, field) in zip(figure.subplots(len(panels), sharex=True), panels.items(), strict=True):
        axes.imshow(field[:, :88].T, cmap="RdBu_r", vmin=-limit, vmax=limit, interpolation="bilinear")
        axes.set_title(title, loc="left", fontsize=10)
        axes.set_xticks((np.arange(len(REGIONS)) + 0.5) * NX / len(REGIONS), REGIONS)
        axes.set_yticks([])
    figure.savefig(path, dpi=100)


def _held_out(seed: int) -> Plasma:
    return Plasma(seed, y0=4 * NY)


def _tensors(arrays: dict[str, Array]) -> dict[str, Any]:
    return {name: torch.tensor(array) for name, array in arrays.items()}


def _mosaic(middles: torch.Tensor) -> Array:
    rows = (NX - TILE) // MIDDLE + 1
    return middles.reshape(rows, -1, MIDDLE, MIDDLE).permute(0, 2, 1, 3).reshape(rows * MIDDLE, -1).numpy()
