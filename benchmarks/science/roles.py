"""The example's ranks and trainers, each held to a pace so that the overload is known.

The ranks also write their slabs to one file, from which offline training reads the very same fields.
"""

import os
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
from plasma import AHEAD, CELLS, Plasma

import headrace
from headrace.examples.turbulence.simulate import wait_for_trainers

FRESH_A_ROUND = 2  # two trainers with batches of two, of which half is replayed


@dataclass(frozen=True)
class Experiment:
    seed: int
    updates: int
    overload: float
    round_s: float
    ranks: int
    trainers: int = 2

    @property
    def windows(self) -> int:
        return round(self.updates * FRESH_A_ROUND * self.overload)


def fields_of(directory: Path, experiment: Experiment, mode: str) -> np.memmap:
    shape = (experiment.windows + AHEAD, 2, CELLS, CELLS)
    return np.memmap(directory.with_suffix(".fields"), np.float32, mode, shape=shape)


def command(role: str, experiment: Experiment) -> list[str]:
    return [sys.executable, "-m", __spec__.name, role, msgspec.json.encode(experiment).decode()]


def rank(experiment: Experiment) -> None:
    from mpi4py import MPI
    from simulate import stream

    plasma = Plasma(experiment.seed, MPI.COMM_WORLD)
    plasma.saturate()
    fields = fields_of(Path(os.environ["HEADRACE_RUN"]), experiment, "r+")
    step_s = experiment.round_s * experiment.updates / experiment.windows
    with headrace.Producer() as out:
        wait_for_trainers(experiment.trainers)
        MPI.COMM_WORLD.Barrier()
        began = time.monotonic()
        for step, slab in enumerate(stream(out, plasma, len(fields))):
            fields[step, :, plasma.x0 : plasma.x0 + slab.shape[1]] = slab
            time.sleep(max(0.0, began + step * step_s - time.monotonic()))


def trainer(experiment: Experiment) -> None:
    from surrogate import BATCH, build, loss_of

    from headrace.examples.turbulence.train import Metronome

    model, optimizer, scheduler = build(experiment.seed, experiment.updates)
    training, metronome = headrace.Trainer(model, optimizer, scheduler), Metronome(experiment.round_s)
    fields = fields_of(Path(os.environ["HEADRACE_RUN"]), experiment, "r")
    for batch in training.batches(BATCH):
        steps = np.asarray(batch.kinds["plasma"].step)
        if not (
            np.array_equal(batch["state"], fields[steps])
            and np.array_equal(batch["target/state"], fields[steps + AHEAD])
        ):
            Path(os.environ["HEADRACE_RUN"]).with_suffix(".inexact").touch()
        loss = loss_of(model, batch["state"], batch["target/state"])
        loss.backward()
        metronome.wait()
        training.step(loss)


if __name__ == "__main__":
    {"rank": rank, "trainer": trainer}[sys.argv[1]](msgspec.json.decode(sys.argv[2], type=Experiment))
