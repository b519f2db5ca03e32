"""The example's ranks and trainers, held to each other's pace so that the overload is known.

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
VERSION, STEP = 0, 1  # places in the file of progress
LEAD = 3  # updates by which the simulation may be ahead
PATIENCE_S = 1.0  # of a rank, since the trainers may be waiting for samples


@dataclass(frozen=True)
class Experiment:
    seed: int
    updates: int
    overload: float
    ranks: int
    trainers: int = 2

    @property
    def windows(self) -> int:
        return self.windows_for(self.updates)

    def windows_for(self, updates: int) -> int:
        return round(updates * FRESH_A_ROUND * self.overload)


def fields_of(directory: Path, experiment: Experiment, mode: str) -> np.memmap:
    shape = (experiment.windows + AHEAD, 2, CELLS, CELLS)
    return np.memmap(directory.with_suffix(".fields"), np.float32, mode, shape=shape)


def progress_of(directory: Path, mode: str) -> np.memmap:
    return np.memmap(directory.with_suffix(".progress"), np.int64, mode, shape=(2,))


def command(role: str, experiment: Experiment) -> list[str]:
    return [sys.executable, "-m", __spec__.name, role, msgspec.json.encode(experiment).decode()]


def rank(experiment: Experiment) -> None:
    from mpi4py import MPI
    from simulate import stream

    plasma = Plasma(experiment.seed, MPI.COMM_WORLD)
    plasma.saturate()
    directory = Path(os.environ["HEADRACE_RUN"])
    fields, progress = fields_of(directory, experiment, "r+"), progress_of(directory, "r+")
    with headrace.Producer() as out:
        wait_for_trainers(experiment.trainers)
        for step, slab in enumerate(stream(out, plasma, len(fields))):
            fields[step, :, plasma.x0 : plasma.x0 + slab.shape[1]] = slab
            progress[STEP], deadline = step, time.monotonic() + PATIENCE_S
            while step > experiment.windows_for(progress[VERSION] + LEAD) and time.monotonic() < deadline:
                time.sleep(0.002)


def trainer(experiment: Experiment) -> None:
    from surrogate import BATCH, build, loss_of

    model, optimizer, scheduler = build(experiment.seed, experiment.updates)
    training, directory = headrace.Trainer(model, optimizer, scheduler), Path(os.environ["HEADRACE_RUN"])
    fields, progress = fields_of(directory, experiment, "r"), progress_of(directory, "r+")
    for batch in training.batches(BATCH):
        loss = loss_of(model, now := batch["state"], later := batch["target/state"])
        loss.backward()
        while progress[STEP] < min(experiment.windows, experiment.windows_for(training.version + 1)):
            time.sleep(0.002)
        steps = batch.kinds["plasma"].step
        if not (np.array_equal(now, fields[steps]) and np.array_equal(later, fields[steps + AHEAD])):
            directory.with_suffix(".inexact").touch()
        training.step(loss)
        progress[VERSION] = training.version


if __name__ == "__main__":
    {"rank": rank, "trainer": trainer}[sys.argv[1]](msgspec.json.decode(sys.argv[2], type=Experiment))
