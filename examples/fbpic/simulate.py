"""One run of fbpic, streamed by a diagnostic. Each rank has a laser of another strength."""

import argparse

from wakefield import SCALES, WAKE_RADIUS, Wakefield

import headrace

HALO = 2  # the cells that the model loses at each edge


class Stream:
    """fbpic calls `write` at every step, on whatever is in `sim.diags`."""

    def __init__(self, wake, out):
        self.wake, self.out = wake, out
        out.declare("electrons", bunch=256, target_after=1, match="id", attributes=SCALES["electrons"])

    def write(self, iteration):
        self.out.declare(
            "fields",
            tile=(32, WAKE_RADIUS),
            halo=HALO,
            ghosts=(HALO, 0),
            edge="repeat",  # at the axis and at the outer radius
            origin=(self.wake.first_cell, 0),  # declared at every step, since the window moves
            attributes=SCALES["fields"],
        )
        self.out.put(iteration, kind="fields", **self.wake.fields(ghosts=HALO))
        self.out.put(iteration, kind="electrons", **self.wake.electrons())


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=0)
parser.add_argument("--steps", type=int, default=400)
options = parser.parse_args()

with headrace.Producer() as out:
    wake = Wakefield(a0=1.6 / (1 + out.rank / 3), seed=1000 * options.seed + out.rank)
    wake.sim.diags.append(Stream(wake, out))
    wake.sim.step(options.steps, show_progress=False)
