"""One MPI rank. It puts its own slab at every step, and gathers nothing."""

import argparse

from mpi4py import MPI
from plasma import AHEAD, CELLS, Plasma

import headrace


def stream(out, plasma, steps):
    """Yields each step's slab, and then puts it."""
    whole = (CELLS, CELLS)
    out.declare("plasma", domain=whole, tile=whole, axes=(-2, -1), target_after=AHEAD)
    for step in range(steps):
        plasma.step()
        yield (slab := plasma.slab())
        out.put(step, kind="plasma", origin=(plasma.x0, 0), state=slab)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=15000)
    options = parser.parse_args()
    plasma = Plasma(options.seed, MPI.COMM_WORLD)
    plasma.saturate()
    with headrace.Producer() as out:
        for _ in stream(out, plasma, options.steps):
            pass
