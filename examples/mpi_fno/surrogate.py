"""neuraloperator's Fourier neural operator, which steps density and vorticity on by half a unit of time."""

import torch
from neuralop.models import FNO
from plasma import AHEAD, CELLS, DT, K0, MODES, NU, SUBSTEPS

BATCH = 2  # for each trainer
SCALE = 3.0  # about the size of both fields
NOISE = 1.2

KX = K0 * torch.fft.fftfreq(CELLS, 1 / CELLS)[:, None]
KY = K0 * torch.fft.rfftfreq(CELLS, 1 / CELLS)
K2 = KX**2 + KY**2
KEPT = (K2 > 0) & (K2 <= (K0 * MODES) ** 2)
HALF_DAMPED = KEPT * torch.exp(-NU * K2**3 * AHEAD * SUBSTEPS * DT / 2)  # by the known viscosity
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
    return torch.fft.irfft2(HALF_DAMPED * (HALF_DAMPED * torch.fft.rfft2(state) + torch.fft.rfft2(change)))


def loss_of(model, now, later):
    """Noise in the input teaches the model to damp its own errors. Without it, rollouts blow up."""
    noise = torch.fft.irfft2(KEPT * torch.fft.rfft2(torch.randn_like(now)))
    noisy = now + NOISE * torch.rand(len(now), 1, 1, 1) * noise
    return torch.nn.functional.mse_loss(advance(model, noisy), later)


def build(seed, updates):
    """The model, its optimizer, and a learning rate that decays over so many updates."""
    torch.manual_seed(seed)
    model = network()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01, betas=(0.9, 0.99))

    def rate(done):
        return min((done + 1) / 30, max(0.01, 1 - done / updates))

    return model, optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, rate)
