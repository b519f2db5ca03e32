"""neuraloperator's Fourier neural operator, in the CNN's place. It sees the whole box, so needs no halo."""

from neuralop.models import FNO

HALO = 0
BATCH = 4


def build():
    return FNO(
        n_modes=(40, 40),
        in_channels=3,
        out_channels=2,
        hidden_channels=8,
        n_layers=2,
        positional_embedding=None,  # the physics is the same everywhere in the box
    )
