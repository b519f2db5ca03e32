"""The layered learner in the weather: its compute can be slowed, and it writes down some of its weights."""

import numpy as np
import torch
from numpy.typing import NDArray

from benchmarks.harness import layered, layered_trainer
from benchmarks.harness.records import Desk, Notebook, Probe
from benchmarks.harness.workload import Workload

# With an epsilon as large as the gradients, an update shows the scale of the mean. That halves the steps of
# the weight which counts updates, so the rate is doubled.
ADAM = {"lr": 2 * layered_trainer.RATE, "eps": 1.0}
PROBES = 32  # in each layer


def slowdowns(desk: Desk, workload: Workload) -> NDArray[np.int64]:
    """By trainer, how many thousandths longer its compute takes just now."""
    return desk.counters("slowdowns", workload.training.trainers)


def probed_places(workload: Workload) -> torch.Tensor:
    """Spread over a layer, up to its last weight. Those that count updates are left out."""
    size = layered.layer_width(workload.training.parameters, workload.training.layers) ** 2
    places = torch.linspace(1, size - 1, PROBES, dtype=torch.float64).long()
    return places[places % layered.PERIOD != 0]


class Learner(layered_trainer.Learner):
    def __init__(self, desk: Desk, workload: Workload, notebook: Notebook, name: str) -> None:
        super().__init__(workload, notebook, name)
        self.optimizer = torch.optim.Adam(self.model.parameters(), fused=True, **ADAM)
        self._workload, self._index = workload, int(name.removeprefix("trainer-"))
        self._slowdowns, self._places = slowdowns(desk, workload), probed_places(workload)

    def compute_s(self, number: int, size: int) -> float:
        slowness = 1 + int(self._slowdowns[self._index]) / 1000
        return slowness * self._workload.compute_s(self._index, number, size, 0)

    def note_weights(self, version: int) -> None:
        super().note_weights(version)
        values = torch.stack([weight.detach().view(-1)[self._places] for weight in self.model.weights])
        self._notebook.write(Probe(version, values.numpy().tobytes()))
