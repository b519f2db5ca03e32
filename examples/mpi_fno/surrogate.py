"""neuraloperator's Fourier neural operator, which steps density and vorticity on by half a unit of time."""

import torch
from neuralop.models import FNO
from plasma import CELLS, K0, MODES

BATCH = 2  # for each trainer
SCALE = 3.0  # about the size of both fields

KX = K0 * torch.fft.fftfreq(CELLS, 1 / CELLS)[:, None]
KY = K0 * torch.fft.rfftfreq(CELLS, 1 / CELLS)
K2 = KX**2 + KY**2
KEPT = (K2 > 0) & (K2 <= (K0 * MODES) ** 2)
TO_VELOCITY = 1j * torch.stack(torch.broadcast_tensors(KY, -KX)) / torch.where(KEPT, K2, torch.inf)


def network():
    return FNO(
        n_modes=(2 * MODES + 2,) * 2,
        in_channels=4,
        out_channels=2,
        hidden_channels=12,
        n_layers=3,
        positional_embedding=None,  # the physics is the same everywhere in the box
    )


def advance(model, state):
    """The flow at each place depends on the vorticity everywhere, so a sample is the whole box."""
    velocity = torch.fft.irfft2(TO_VELOCITY * torch.fft.rfft2(state[:, 1:]))
    change = SCALE * model(torch.cat([state, velocity], 1) / SCALE)
    return torch.fft.irfft2(KEPT * torch.fft.rfft2(state + change))


def loss_of(model, now, later):
    return torch.nn.functional.mse_loss(advance(model, now), later)


def build(seed, updates):
    """The model, its optimizer, and a learning rate that decays over so many updates."""
    torch.manual_seed(seed)
    model = network()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01, betas=(0.9, 0.99))

    def rate(done):
        return min((done + 1) / 30, max(0.01, 1 - done / updates))

    return model, optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, rate)
