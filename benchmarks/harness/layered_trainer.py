"""The trainer of a workload that has `layers`. The peer's trainer runs the same `Learner`.

As in trainer.py, the clock starts once every array of the batch is in hand. The harness's own work, which is
to check the samples and digest the weights, is done inside the time of the forward pass.
"""

import sys
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import torch
from torch import Tensor

from benchmarks.harness import layered
from benchmarks.harness.model import digest
from benchmarks.harness.records import Delivery, Desk, Moved, Notebook, Problem, Ready, Stepped, Weights
from benchmarks.harness.samples import Verifier
from benchmarks.harness.trainer import Part, batch_limits, unpack
from benchmarks.harness.workload import Workload
from headrace import Trainer

RATE = 1e-3


def name_key(name: str) -> int:
    """What makes one trainer's targets differ from another's."""
    return zlib.crc32(name.encode())


class Learner:
    """The layered model under fused Adam, and all that a trainer does between a batch and its step."""

    def __init__(self, workload: Workload, notebook: Notebook, name: str) -> None:
        torch.set_num_threads(1)
        layered.keep_freed_memory()
        self._training = training = workload.training
        self._notebook, self._verifier = notebook, Verifier(workload)
        self._key = workload.seed, name_key(name)
        self._device = layered.SimulatedAccelerator(training.layers)
        self.model = layered.LayeredModel(training.parameters, training.layers, workload.seed, self._device)
        self.optimizer = torch.optim.Adam(self.model.parameters(), lr=RATE, fused=True)
        self._asked = self._served = time.monotonic()
        self._number, self._cpu_s = 0, 0.0

    def warm_up(self, forward: Callable[[Tensor], Tensor]) -> None:
        """Passes whose gradients are thrown away, so that first touches of memory come before the window.

        DDP needs two: it makes its links in the first, and lays its buckets out again in the second.
        """
        for _ in range(2):
            forward(layered.targets(self._training.layers, *self._key, 0)).backward()
            self.optimizer.zero_grad()

    def compute_s(self, number: int, size: int) -> float:
        return self._training.compute_ms / 1000 * size / self._training.batch

    def compute(
        self, forward: Callable[[Tensor], Tensor], version: int, size: int, parts: list[Part]
    ) -> Tensor:
        """Check a batch and the weights, and run both passes. `forward` is the model, or DDP around it."""
        self._served, cpu_before_s = time.monotonic(), time.thread_time()
        self._number += 1
        training = self._training
        self._device.schedule(self._served, self.compute_s(self._number, size))
        self._notebook.write(
            Delivery(
                self._number,
                size,
                b"".join(part.keys.tobytes() for part in parts),
                b"".join(part.incarnations.tobytes() for part in parts),
                b"".join(part.fresh.tobytes() for part in parts),
            )
        )
        for part in parts:
            for text in self._verifier.problems(part.kind, part.keys, part.fields):
                self._notebook.write(Problem(text))
        self.note_weights(version)
        self._cpu_s = time.thread_time() - cpu_before_s
        loss = forward(layered.targets(training.layers, *self._key, self._number))
        self.backward(loss)
        return loss

    def backward(self, loss: Tensor) -> None:
        loss.backward()

    def note_weights(self, version: int) -> None:
        updates = layered.count_updates(self.model, RATE)
        self._notebook.write(Weights(version, digest(self.model.state_dict()), updates))

    def note_step(self, status: str, version: int | None) -> None:
        """The gradient counts as offered when its last layer was done, since DDP waits inside `backward`."""
        times = self._asked, self._served, self._device.busy_until, time.monotonic()
        self._notebook.write(Stepped(self._number, status, version, self._cpu_s, *times))
        self._asked = times[-1]


def train(desk: Desk, name: str, make: Callable[[Workload, Notebook, str], Learner] = Learner) -> None:
    workload, notebook = desk.workload(), desk.notebook(name)
    learner = make(workload, notebook, name)
    learner.warm_up(learner.model)
    trainer = Trainer(
        learner.model,
        learner.optimizer,
        on_version=lambda version, how: notebook.write(Moved(version, how, time.monotonic())),
        **workload.training.trainer_options,
    )
    notebook.write(Ready(trainer.id))
    for batch in trainer.batches(**batch_limits(workload)):
        loss = learner.compute(learner.model, trainer.version, len(batch), unpack(batch, workload))
        outcome = trainer.step(loss)
        learner.note_step(outcome.status, outcome.version)
    learner.note_weights(trainer.version)


if __name__ == "__main__":
    train(Desk(Path(sys.argv[1])), sys.argv[2])
