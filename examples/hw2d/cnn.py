"""A small CNN that says how density and potential will change. It has no padding: the halo does that work."""

from torch import nn

HALO = 5
BATCH = 16


def build(width=24):
    return nn.Sequential(
        nn.Conv2d(3, width, 5),
        nn.GELU(),
        nn.Conv2d(width, width, 3),
        nn.GELU(),
        nn.Conv2d(width, width, 3),
        nn.GELU(),
        nn.Conv2d(width, 2, 3),
    )
