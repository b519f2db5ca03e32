"""Hasegawa-Wakatani turbulence in a periodic box, by a pseudo-spectral method on MPI ranks.

    dn/dt = c (phi - n) - [phi, n] - kappa dphi/dy - nu k^6 n
    dw/dt = c (phi - n) - [phi, w] - nu k^6 w,    where the vorticity w is the Laplacian of phi

In space each rank has a slab of x, and in Fourier space a slab of ky, so every transform has an all-to-all.
No rank ever has the whole field.
"""

import numpy as np
from scipy import fft

CELLS, K0 = 64, 0.2  # along each side; and the smallest wave number, in inverse gyroradii
MODES = CELLS // 3  # higher ones would alias
COUPLING, KAPPA, NU = 0.5, 1.0, 6 / (K0 * MODES) ** 6
DT, SUBSTEPS = 0.05, 5  # so a step is a quarter of a unit of time
SATURATED = 400  # steps, after which the first state is forgotten
AHEAD = 2  # steps between a sample and its target


class Plasma:
    def __init__(self, seed, comm=None):
        """With no `comm`, one process has it all."""
        self._comm = comm
        rank, self._ranks = (comm.rank, comm.size) if comm else (0, 1)
        if CELLS % self._ranks:
            raise ValueError(f"Use a number of ranks that divides {CELLS}.")
        self._rows, self._columns = CELLS // self._ranks, MODES // self._ranks + 1
        self.x0 = rank * self._rows
        mine = slice(rank * self._columns, (rank + 1) * self._columns)
        kx = K0 * fft.fftfreq(CELLS, 1 / CELLS)[:, None]
        ky = K0 * np.arange(mine.start, mine.stop)
        k2 = kx**2 + ky**2
        kept = (k2 > 0) & (k2 <= (K0 * MODES) ** 2)
        self._kept = kept.astype("f4")
        self._dx, self._dy = (1j * kx * kept).astype("c8"), (1j * ky * kept).astype("c8")
        self._to_phi = (-1 / np.where(kept, k2, np.inf)).astype("f4")
        self._damping = (NU * k2**3 * kept).astype("f4")
        noise = np.random.default_rng(seed).standard_normal((2, CELLS, CELLS), "f4")
        self._modes = self._kept * self._forward(noise[:, self.x0 : self.x0 + self._rows])

    def slab(self):
        """This rank's density and vorticity: 2 x rows x CELLS."""
        return self._backward(self._modes)

    def step(self):
        for _ in range(SUBSTEPS):  # of the classical Runge-Kutta method
            now = self._modes
            a = self._rate(now)
            b = self._rate(now + DT / 2 * a)
            c = self._rate(now + DT / 2 * b)
            self._modes = now + DT / 6 * (a + 2 * (b + c) + self._rate(now + DT * c))

    def saturate(self):
        for _ in range(SATURATED):
            self.step()

    def _rate(self, modes):
        phi = self._to_phi * modes[1]
        all_three = np.concatenate([phi[None], modes])
        slopes = self._backward(np.concatenate([self._dx * all_three, self._dy * all_three]))
        bracket = self._kept * self._forward(slopes[0] * slopes[4:] - slopes[3] * slopes[1:3])
        rate = COUPLING * (phi - modes[0]) - bracket - self._damping * modes
        rate[0] -= KAPPA * self._dy * phi
        return rate

    def _forward(self, slabs):
        shape = (len(slabs), self._rows, self._ranks, self._columns)
        half = np.zeros((*shape[:2], self._ranks * self._columns), "c8")
        half[..., : MODES + 1] = fft.rfft(slabs)[..., : MODES + 1]
        parts = self._exchange(half.reshape(shape).transpose(2, 0, 1, 3))
        return fft.fft(parts.transpose(1, 0, 2, 3).reshape(len(slabs), CELLS, -1), axis=1)

    def _backward(self, modes):
        shape = (len(modes), self._ranks, self._rows, self._columns)
        parts = self._exchange(fft.ifft(modes, axis=1).reshape(shape).transpose(1, 0, 2, 3))
        return fft.irfft(parts.transpose(1, 2, 0, 3).reshape(len(modes), self._rows, -1), CELLS)

    def _exchange(self, parts):
        """Sends part i to rank i."""
        if not self._comm:
            return parts
        self._comm.Alltoall(np.ascontiguousarray(parts), received := np.empty(parts.shape, parts.dtype))
        return received
