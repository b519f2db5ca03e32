"""Drift-wave turbulence in a periodic box, from the hw2d package. Nothing here knows of Headrace."""

import numpy as np
from hw2d.model import HW
from hw2d.utils.namespaces import Namespace

CELLS, K0, DT = 64, 0.15, 0.05
DX = 2 * np.pi / K0 / CELLS
SPIN_UP = 1000  # steps in which noise grows into turbulence
LEAD = 20  # how many steps ahead the surrogate predicts: one unit of time


def turbulence(seed, steps, every):
    """Yields (step, state) at every so many steps. A state is density, potential and vorticity."""
    solver = HW(dx=DX, N=3, c1=1.0, nu=1e-4, k0=K0, TEST_CONSERVATION=False)
    density, omega = np.random.default_rng(seed).normal(size=(2, CELLS, CELLS))
    plasma = Namespace(density=density, omega=omega, phi=solver.get_phi(omega, DX), age=0)
    for step in range(-SPIN_UP, steps + 1):
        if step >= 0 and step % every == 0:
            yield step, np.stack([plasma.density, plasma.phi, plasma.omega], axis=-1, dtype=np.float32)
        plasma = solver.rk4_step(plasma, dt=DT, dx=DX)
