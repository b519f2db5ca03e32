"""One training loop, on each system: `python -m benchmarks.step.trainer DIRECTORY SYSTEM INDEX`.

Every loop runs until it is killed. Before each batch it reads all of its weights, inside the time of the
forward pass, so that replay.py can check them against the contributions.
"""

import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, distributed

import headrace
from benchmarks.harness import layered
from benchmarks.harness.gloo import choose_congestion_control, join_group, wrap_in_ddp
from benchmarks.step.board import MISSED, Board
from benchmarks.step.setup import ADAM, SEED, Setup


class RealProducts:
    """A device that does a linear layer's three matrix products on this core, and never sleeps.

    The product that would be the gradient is then overwritten, so that the mean can still be checked.
    """

    def __init__(self, rows: int, width: int) -> None:
        self._activations = torch.randn(rows, width)
        self.busy_until = 0.0

    def schedule(self, began: float, compute_s: float) -> None:
        pass

    def forward(self, weights: Iterable[Tensor]) -> None:
        for weight in weights:
            self._activations @ weight.detach()

    def backward(self, weight: Tensor, fill: Callable[[Tensor], None]) -> Tensor:
        self._activations @ weight.T
        gradient = self._activations.T @ self._activations
        fill(gradient)
        self.busy_until = time.monotonic()
        return gradient


def fold(model: layered.LayeredModel) -> tuple[NDArray[np.float32], float]:
    """The least value at each place in each layer's period, and the most by which any weight exceeds it."""
    least, spreads = np.empty((len(model.weights), layered.PERIOD), np.float32), []
    for low, weight in zip(least, model.weights, strict=True):
        whole, rest = (part.numpy() for part in layered.periods(weight.detach()))
        whole.min(axis=0, out=low)
        high, tail = whole.max(axis=0), slice(rest.size)
        low[tail], high[tail] = np.minimum(low[tail], rest[0]), np.maximum(high[tail], rest[0])
        spreads.append((high - low).max())
    return least, float(np.max(spreads))


class Loop:
    """The model, and the part of a step that is the same on every system."""

    def __init__(self, directory: Path, index: int) -> None:
        self.setup = setup = msgspec.json.decode((directory / "setup.json").read_bytes(), type=Setup)
        self.directory, self.index = directory, index
        torch.set_num_threads(1)
        if setup.keep_freed_memory:
            layered.keep_freed_memory()
        self._device = (
            RealProducts(setup.real_rows, layered.layer_width(setup.parameters, setup.layers))
            if setup.real_rows
            else layered.SimulatedAccelerator(setup.layers)
        )
        self.model = layered.LayeredModel(setup.parameters, setup.layers, SEED, self._device)
        self.optimizer = adam(self.model.parameters())
        for layer, weight in enumerate(self.model.weights):
            weight.register_hook(partial(self._before_gradient, layer))
        self.backward: Callable[[Tensor], None] = Tensor.backward
        self._board = Board(directory)
        self._own = self._board.trainers[index]
        self._own["ready"] = 1

    def compute(self, forward: Callable[[Tensor], Tensor], base: int, samples: int, committed: int) -> Tensor:
        """Both passes. They take the same time for any number of samples, so a short batch gains nothing."""
        began, number = time.monotonic(), int(self._own["begun"])
        late_s = self._be_late_if_told(-1)
        self._device.schedule(began + late_s, self.setup.compute_ms / 1000)
        period, spread = fold(self.model)
        weights = self._board.keep_weights(period)
        self._own["batches"][number] = began, 0, base, MISSED, samples, weights, spread, committed, 0
        self._own["begun"] = number + 1
        loss = forward(layered.targets(self.setup.layers, SEED, self.index, number))
        self.backward(loss)
        self._own["batches"]["offered"][number] = self._device.busy_until
        return loss

    def backward_without_hooks(self, loss: Tensor) -> None:
        weights = list(self.model.weights)
        for weight, gradient in zip(weights, torch.autograd.grad(loss, weights), strict=True):
            weight.grad = gradient

    def note_step(self, version: int | None) -> None:
        batch = self._own["batches"][self._own["finished"]]
        batch["ended"], batch["version"] = time.monotonic(), MISSED if version is None else version
        self._own["finished"] += 1

    def _before_gradient(self, layer: int, gradient: Tensor) -> None:
        self._be_late_if_told(layer)

    def _be_late_if_told(self, layer: int) -> float:
        if not (delay_s := float(self._own["delay_s"])) or self._own["delay_layer"] != layer:
            return 0.0
        self._own["delay_s"], self._own["delayed"] = 0, time.monotonic()
        time.sleep(delay_s)
        return delay_s


def adam(parameters: Iterable[Tensor]) -> torch.optim.Adam:
    return torch.optim.Adam(parameters, fused=True, **ADAM)


def with_headrace(loop: Loop) -> None:
    trainer = headrace.Trainer(loop.model, loop.optimizer, **loop.setup.trainer_options)
    if loop.setup.at_step:
        loop.backward = loop.backward_without_hooks
    for batch in trainer.batches(loop.setup.batch_of(loop.index)):
        samples = len(batch["field"])  # the array is in hand before the clock starts
        loss = loop.compute(loop.model, trainer.version, samples, trainer.committed)
        loop.note_step(trainer.step(loss).version)


def with_ddp(loop: Loop) -> None:
    _repeat(loop, _ddp(loop), loop.optimizer.step)


def with_ddp_stepping_each_bucket(loop: Loop) -> None:
    """The optimizer steps a bucket's parameters as soon as their mean arrives, during the backward pass."""
    optimizers = {parameter: adam([parameter]) for parameter in loop.model.parameters()}

    def sum_and_step(_: Any, bucket: distributed.GradBucket) -> torch.futures.Future[Tensor]:
        def step(_: Any) -> Tensor:
            for parameter, mean in zip(bucket.parameters(), bucket.gradients(), strict=True):
                parameter.grad = mean
                optimizers[parameter].step()
            return bucket.buffer()

        summing = distributed.all_reduce(bucket.buffer().div_(loop.setup.trainers), async_op=True)
        return summing.get_future().then(step)

    ddp = _ddp(loop)
    ddp.register_comm_hook(None, sum_and_step)
    _repeat(loop, ddp, lambda: None)


def alone(loop: Loop) -> None:
    """A plain loop in one process, to show how much memory that needs."""
    _repeat(loop, loop.model, loop.optimizer.step)


def plain(loop: Loop) -> None:
    """Plain loops that share the machine and keep in step, but exchange nothing."""

    def step() -> None:
        loop.optimizer.step()
        distributed.barrier()

    join_group(loop.setup.gloo, f"file://{loop.directory}/gloo", loop.index, loop.setup.trainers)
    _repeat(loop, loop.model, step)


def _ddp(loop: Loop) -> Any:
    setup = loop.setup
    return wrap_in_ddp(loop.model, setup.gloo, f"file://{loop.directory}/gloo", loop.index, setup.trainers)


def _repeat(loop: Loop, forward: Callable[[Tensor], Tensor], step: Callable[[], Any]) -> None:
    """These loops have no samples. DDP's mean gives all trainers the same weight."""
    version = 0
    while True:
        loop.compute(forward, version, loop.setup.batch, -1)
        step()
        loop.optimizer.zero_grad()
        version += 1
        loop.note_step(version)
        if version <= 2:  # Gloo makes its links in the first steps
            choose_congestion_control(loop.setup.gloo.congestion_control)


SYSTEMS = {
    "headrace": with_headrace,
    "ddp": with_ddp,
    "ddp_each_bucket": with_ddp_stepping_each_bucket,
    "alone": alone,
    "plain": plain,
}

if __name__ == "__main__":
    SYSTEMS[sys.argv[2]](Loop(Path(sys.argv[1]), int(sys.argv[3])))
