"""The solver is right on any number of ranks. tests/benchmarks/tiny.py trains on its whole fields."""

import runpy
import subprocess
import sys

import numpy as np

from tests.clients.build import need
from tests.examples.rig import EXAMPLES

SOURCE = EXAMPLES / "mpi_fno"
SLAB = """
import sys, numpy, plasma
from mpi4py import MPI
own = plasma.Plasma(3, MPI.COMM_WORLD)
own.step()
numpy.save(f"{sys.argv[1]}/{MPI.COMM_WORLD.rank}.npy", own.slab())
"""


def test_four_ranks_have_the_slabs_of_what_one_process_computes(tmp_path):
    need("mpirun")
    mpirun = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "-n", "4"]
    subprocess.run([*mpirun, sys.executable, "-B", "-c", SLAB, tmp_path], cwd=SOURCE, check=True)
    whole = runpy.run_path(str(SOURCE / "plasma.py"))["Plasma"](3)
    whole.step()
    slabs = [np.load(tmp_path / f"{rank}.npy") for rank in range(4)]
    np.testing.assert_allclose(np.concatenate(slabs, 1), whole.slab(), atol=1e-5)


def test_a_step_follows_the_equations():
    """Against their right-hand sides in float64, on the whole box, by the midpoint rule in small steps."""
    module = runpy.run_path(str(SOURCE / "plasma.py"))
    cells, k0, plasma = module["CELLS"], module["K0"], module["Plasma"](0)
    plasma.saturate()
    kx, ky = np.meshgrid(*[k0 * np.fft.fftfreq(cells, 1 / cells)] * 2, indexing="ij")
    kept = ((k2 := kx**2 + ky**2) > 0) & (k2 <= (k0 * module["MODES"]) ** 2)

    def rate(modes):
        phi = -modes[1] / np.where(kept, k2, np.inf)
        phi_x, phi_y, f_x, f_y = (np.fft.ifft2(1j * k * f).real for f in (phi, modes) for k in (kx, ky))
        linear = module["COUPLING"] * (phi - modes[0]) - module["NU"] * k2**3 * modes
        linear[0] -= module["KAPPA"] * 1j * ky * phi
        return kept * (linear - np.fft.fft2(phi_x * f_y - phi_y * f_x))

    before, dt = plasma.slab().astype(float), module["DT"] * module["SUBSTEPS"] / 100
    modes = np.fft.fft2(before)
    for _ in range(100):
        modes = modes + dt * rate(modes + dt / 2 * rate(modes))
    plasma.step()
    assert (plasma.slab() - np.fft.ifft2(modes).real).std() < 0.01 * (plasma.slab() - before).std()
