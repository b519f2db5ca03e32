"""The rank and the trainer of runs.py. Each appends a line to its own file for every step."""

import itertools
import os
import sys
import time
from pathlib import Path

import numpy as np

import headrace

STEP_S, SAMPLE_WORDS, BATCH = 0.25, 16384, 256


def simulate(notes: Path, step_mb: float) -> None:
    samples = np.empty((round(step_mb * 2**20 / 4 / SAMPLE_WORDS), SAMPLE_WORDS), "f4")
    samples[:] = np.arange(len(samples))[:, None]
    with headrace.Producer() as out, (notes / f"puts-{out.rank}").open("w", buffering=1) as file:
        out.reserve(3 * samples.nbytes)
        while not (notes / "used-first").exists():  # or a backlog would flatter the run that is alone
            time.sleep(0.1)
        began = time.monotonic()
        for step in itertools.count():
            time.sleep(max(0.0, began + step * STEP_S - time.monotonic()))
            samples[:, -1] = step
            before = time.monotonic()
            out.put(step, x=samples)
            file.write(f"{before} {time.monotonic() - before}\n")


def train(notes: Path, compute_s: float) -> None:
    import torch

    name, model = Path(os.environ["HEADRACE_RUN"]).name, torch.nn.Linear(64, 64)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-9))
    with (notes / f"used-{name}").open("a", buffering=1) as file:
        for batch in trainer.batches(BATCH):
            began, x, samples = time.monotonic(), batch["x"], batch.kinds["default"]
            if x[:, [0, -1]].tolist() != [[sample.index, sample.step] for sample in samples.ids]:
                (notes / "wrong").touch()
            loss = model(x[:, :64]).square().mean()
            loss.backward()
            slowed = 10 if (notes / f"slow-{name}").exists() else 1
            time.sleep(max(0.0, began + slowed * compute_s - time.monotonic()))
            if trainer.step(loss).version is not None:
                file.write(f"{time.monotonic()} {int(sum(samples.fresh))}\n")


if __name__ == "__main__":
    {"simulate": simulate, "train": train}[sys.argv[1]](Path(sys.argv[2]), float(sys.argv[3]))
