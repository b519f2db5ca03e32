"""The layered learner of the mid-size cases, and the loss by which they are compared.

Its task is a noisy quadratic. The best weights are 0, and a batch's gradient is the weights less a noise that
falls with the root of the batch's size. So the loss on endless unseen samples is known exactly: it is the
weights' mean square. It falls with more versions and with larger ones, as a real model's does, and is no
lower if a few large batches take the place of many small ones.
"""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor

from benchmarks.harness import layered, layered_trainer
from benchmarks.harness.evidence import Notebooks
from benchmarks.harness.records import Notebook, Probe, Problem
from benchmarks.harness.samples import Contents
from benchmarks.harness.trainer import Part
from benchmarks.harness.workload import Workload

PROBED = slice(1, 257)  # of each layer. The weight before them counts updates.


class Learner(layered_trainer.Learner):
    def __init__(self, workload: Workload, notebook: Notebook, name: str) -> None:
        super().__init__(workload, notebook, name)
        self._workload = workload
        self._contents = Contents(workload)
        self._index = int(name.removeprefix("trainer-"))
        self._batch_bytes = 0
        self._norm: float | None = None  # that the hook has read since the last step
        if workload.training.hooked:
            self.optimizer.register_step_pre_hook(self._read_norm)

    def compute_s(self, number: int, size: int) -> float:
        return self._workload.compute_s(self._index, number, size, self._batch_bytes)

    def compute(
        self, forward: Callable[[Tensor], Tensor], version: int, size: int, parts: list[Part]
    ) -> Tensor:
        self._batch_bytes = sum(int(self._contents.nbytes(part.keys).sum()) for part in parts)
        return super().compute(lambda targets: forward(targets / math.sqrt(size)), version, size, parts)

    def backward(self, loss: Tensor) -> None:
        if not self._workload.training.at_step:
            return super().backward(loss)
        weights = list(self.model.weights)
        for weight, gradient in zip(weights, torch.autograd.grad(loss, weights), strict=True):
            weight.grad = gradient

    def note_weights(self, version: int) -> None:
        super().note_weights(version)
        values = torch.stack([weight.detach().view(-1)[PROBED] for weight in self.model.weights])
        self._notebook.write(Probe(version, values.numpy().tobytes()))

    def note_step(self, status: str, version: int | None) -> None:
        super().note_step(status, version)
        if self._workload.training.hooked and status == "applied" and not self._norm:
            self._notebook.write(Problem(f"the optimizer's hook saw no gradient for version {version}"))
        self._norm = None

    def _read_norm(self, *_: Any) -> None:
        """As a script does that logs the norm of its last layer's gradient."""
        self._norm = self.model.weights[-1].grad.norm().item()


def held_out_loss(workload: Workload, notebooks: Notebooks, version: int) -> float | None:
    """That of the newest weights written down up to this version, over that of the first weights."""
    probes = [r for _, records in notebooks for r in records if isinstance(r, Probe) and r.version <= version]
    if not probes:
        return None
    last = np.frombuffer(max(probes, key=lambda probe: probe.version).values, np.float32)
    first = layered.first_weights(workload.training.layers, workload.seed)[:, PROBED].numpy()
    return round(float(np.mean(last**2) / np.mean(first**2)), 4)
