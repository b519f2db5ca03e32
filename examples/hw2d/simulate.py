"""One member of the ensemble: each rank runs hw2d from a seed of its own."""

import argparse

from plasma import LEAD, turbulence

import headrace

EVERY = 10  # a step's target must be put too, so this divides LEAD

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=0, help="of the ensemble")
parser.add_argument("--steps", type=int, default=4000)
parser.add_argument("--tile", type=int, default=16)
parser.add_argument("--halo", type=int, default=5, help="the cells that the model loses at each edge")
options = parser.parse_args()

with headrace.Producer() as out:
    out.declare("plasma", tile=(options.tile,) * 2, halo=options.halo, periodic=True, target_after=LEAD)
    for step, state in turbulence((options.seed, out.rank), options.steps, EVERY):
        out.put(step, kind="plasma", state=state)
