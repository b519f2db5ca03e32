"""Drift-wave turbulence on a strip of plasma: a pure function of the seed, the place and the time.

This solves no equation. It sums drift waves, with a phase shift between density and potential, on a
profile that runs from a hot core through a steep pedestal to a cold edge. The waves grow, saturate and
are sheared as time goes from 0 to 1. So what there is to learn differs by region and by phase, and a
model that is fed only part of the run shows it. x is radial and y poloidal, in cells of one gyroradius.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

NX, NY = 512, 256
TILE = 8  # a sample of the fields is this many cells square
BOX = 16  # and a sample of the particles is all those in a box this wide
SAMPLES_PER_STEP = NX * NY // TILE**2 + NX * NY // BOX**2
MODES = 64
DURATION = 256  # of the run, in units of the waves' frequencies


class Particles(NamedTuple):
    values: Array  # x and y within the box, velocity, and the density at that spot
    offsets: Array
    temperature: Array  # one a box


class Plasma:
    """One rank's radial strip. A `y0` beyond NY gives plasma of the same run that no rank ever puts."""

    def __init__(self, seed: int, rank: int = 0, ranks: int = 1, y0: int = 0) -> None:
        boxes = NX // BOX
        if ranks > boxes:
            raise ValueError(f"Use at most {boxes} ranks.")
        self._key = (seed, rank, y0)
        x = np.arange(boxes * rank // ranks * BOX, boxes * (rank + 1) // ranks * BOX)[:, None] + 0.5
        y = np.arange(y0, y0 + NY) + 0.5
        r = x / NX
        edge = 0.5 + 0.5 * np.tanh((r - 0.7) / 0.08)
        adiabaticity = 2.0 * 0.05**edge * (1 - 0.3 * r)
        gradient = 0.5 + 0.5 * r + 1.5 * np.exp(-(((r - 0.625) / 0.08) ** 2))
        self.profile = np.hstack([adiabaticity, gradient]).astype(np.float32)
        self._temperature = np.repeat((1 - 0.9 * edge).reshape(-1, BOX).mean(1), NY // BOX)

        m = np.arange(MODES) + 0.5  # wave vectors fill half an annulus evenly
        k, angle = 0.2 + 1.3 * m / MODES, np.pi * (m * 0.6180339887 % 1)
        kx, ky = k * np.cos(angle), k * np.sin(angle)
        k0 = 0.7 - 0.35 * r  # eddies are larger at the edge
        level = (k / k0) / (1 + (k / k0) ** 4)
        level *= (0.3 + r) / np.sqrt((level**2).sum(1, keepdims=True))
        streamers = np.exp(-((kx / 0.35) ** 2) - ((ky - 0.9) / 0.4) ** 2)
        offset = np.random.default_rng(seed).uniform(0, 2 * np.pi, MODES)

        self._frequency = ky / (1 + k * k)
        self._growth = (10 + 12 * streamers) * gradient**0.25
        self._shear = ky * 8 * np.sin(x / 16)
        self._drive = gradient * ky / adiabaticity
        # Each wave is a product of a radial and a poloidal part, so a field is one matrix product.
        self._radial = level * np.exp(1j * (kx * x + offset))
        poloidal = np.exp(1j * ky[:, None] * y)
        self._poloidal = np.stack([poloidal.real, -poloidal.imag], 1).reshape(-1, NY).astype(np.float32)

    def fields(self, time: float) -> tuple[Array, Array]:
        """Density and potential."""
        saturation = 1 / (1 + np.exp(-20 * (time - 0.35)))
        phase = saturation * self._shear - self._frequency * time * DURATION
        phi = self._radial * np.exp(1j * phase) / np.sqrt(1 + np.exp(8 - 2 * time * self._growth))
        shift = self._drive * (1 - 0.6 * saturation)  # saturation flattens the gradient
        waves = np.stack([phi * (1 - 1j * shift) / np.sqrt(1 + shift**2), phi]).astype(np.complex64)
        density, potential = waves.view(np.float32) @ self._poloidal
        return density, potential

    def tiles(self, density: Array, phi: Array, stride: int = TILE) -> dict[str, Array]:
        """The fields cut into tiles, from the inside out, each with the profile at its radius."""
        view = np.lib.stride_tricks.sliding_window_view
        density, phi = (view(field, (TILE, TILE))[::stride, ::stride] for field in (density, phi))
        profile = view(self.profile, TILE, axis=0)[::stride].mean(-1)
        return {
            "density": density.reshape(-1, TILE, TILE),
            "phi": phi.reshape(-1, TILE, TILE),
            "profile": np.repeat(profile, density.shape[1], axis=0),
        }

    def particles(self, density: Array, time: float) -> Particles:
        """Markers, box by box. They thin out towards the edge, where a box may be empty."""
        random = np.random.default_rng([*self._key, round(time * 1e9)])
        counts = random.poisson(40 * self._temperature)
        box = np.repeat(np.arange(len(counts)), counts)
        x, y = random.random((2, len(box))) * BOX
        velocity = random.standard_normal(len(box)) * np.sqrt(self._temperature[box])
        row, column = np.divmod(box, NY // BOX)
        weight = density[row * BOX + x.astype(int), column * BOX + y.astype(int)]
        return Particles(
            np.stack([x / BOX, y / BOX, velocity, weight], 1).astype(np.float32),
            np.concatenate([[0], np.cumsum(counts)]),
            self._temperature.astype(np.float32),
        )
