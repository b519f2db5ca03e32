"""One rank of the simulation. It keeps its own pace, whatever becomes of training."""

import argparse
import contextlib
import os
import time

import headrace
from headrace.examples.turbulence.plasma import Plasma


def put_step(out: "headrace.Producer", plasma: Plasma, step: int, steps: int) -> None:
    density, phi = plasma.fields(step / steps)
    tiles, particles = plasma.tiles(density, phi), plasma.particles(density, step / steps)
    markers = headrace.Ragged(particles.values, particles.offsets)
    out.put(step, kind="tiles", density=tiles["density"], phi=tiles["phi"], profile=tiles["profile"])
    out.put(step, kind="particles", markers=markers, temperature=particles.temperature)


def wait_for_trainers(count: int) -> None:
    """Only a run this short needs it: importing PyTorch would take a good part of it."""
    while count:
        with contextlib.suppress(headrace.HeadraceError):
            status = headrace.status(os.environ["HEADRACE_RUN"])
            if status["live"] and status["trainers"] >= count and status["version"] >= 0:
                return
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--step-ms", type=float, default=100, help="how long a step takes")
    parser.add_argument("--wait-for-trainers", type=int, default=0, metavar="COUNT")
    options = parser.parse_args()

    with headrace.Producer() as out:
        plasma = Plasma(options.seed, out.rank, int(os.environ.get("HEADRACE_RANKS", 1)))
        wait_for_trainers(options.wait_for_trainers)
        began = time.monotonic()
        for step in range(options.steps):
            time.sleep(max(0, began + step * options.step_ms / 1e3 - time.monotonic()))
            put_step(out, plasma, step, options.steps)


if __name__ == "__main__":
    main()
