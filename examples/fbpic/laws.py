"""One model that learns two laws: Gauss's from tiles of the fields, and Lorentz's from electrons.

Each method takes a mapping from fbpic's names to tensors, and returns (predicted, true).
"""

import torch
from torch import nn

HALO = 2
MOMENTA = ("ux", "uy", "uz")
FELT = ("Ex", "Ey", "Ez", "Bx", "By", "Bz")


class Laws(nn.Module):
    def __init__(self):
        super().__init__()
        self.gauss = nn.Sequential(
            nn.Conv2d(3, 16, 3), nn.GELU(), nn.Conv2d(16, 16, 3), nn.GELU(), nn.Conv2d(16, 1, 1)
        )
        self.lorentz = nn.Sequential(
            nn.Linear(9, 64), nn.GELU(), nn.Linear(64, 64), nn.GELU(), nn.Linear(64, 3)
        )

    def charge(self, tiles, scales):
        """The charge density, less the resting plasma's, from the electric field around each cell."""
        ez, er, rho = ((tiles[name].real * scales[name]).float() for name in ("Ez", "Er", "rho"))
        radius = torch.arange(er.shape[2]) - HALO + 0.5  # a tile starts on the axis
        predicted = self.gauss(torch.stack([ez, er, er / radius.abs()], dim=1))
        return predicted[:, 0], rho[:, HALO:-HALO, HALO:-HALO] + 1

    def kick(self, now, later, scales):
        """The change in each electron's momentum over one step, from its momentum and the fields at it."""
        inputs = torch.stack([now[name] * scales[name] for name in MOMENTA + FELT], dim=1)
        change = torch.stack([later[name] - now[name] for name in MOMENTA], dim=1)
        return self.lorentz(inputs.float()), change.float()
