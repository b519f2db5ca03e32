"""Checks that each version's update came from the weighted mean of its contributions, each whole and once.

A gradient is known from its trainer and its number. So this steps Adam itself, in float64, on the weights
that the trainers probed. It starts each step from their weights, so that rounding cannot add up in those.
"""

from collections.abc import Iterator

import numpy as np
import torch

from benchmarks.harness import layered
from benchmarks.harness.evidence import Notebooks
from benchmarks.harness.layered_trainer import name_key
from benchmarks.harness.records import Probe
from benchmarks.harness.workload import Workload
from benchmarks.weather.learner import ADAM, probed_places

# The most by which a mean may seem to be off. One contribution of 8 that is left out gives about 0.12, and
# one of 16 about 0.06. A wire of 8 bits gives about 0.03.
TOLERANCE, NARROW_TOLERANCE = 2e-3, 0.07
Contributions = dict[int, list[tuple[str, int, int]]]  # by version: each trainer's name, its number, samples


def wrong_means(
    workload: Workload, notebooks: Notebooks, versions: Contributions, narrow: bool
) -> Iterator[str]:
    """`narrow` says that gradients travel in fewer than 32 bits. It stops at the first that is wrong."""
    layers, columns = workload.training.layers, probed_places(workload) % layered.PERIOD
    probes = {r.version: r.values for _, records in notebooks for r in records if isinstance(r, Probe)}

    def probed(version: int) -> torch.Tensor:
        return torch.from_numpy(np.frombuffer(probes[version], np.float32).astype(float)).view(layers, -1)

    weights = layered.first_weights(layers, workload.seed)[:, columns].double()
    optimizer = torch.optim.Adam([weights], **ADAM)
    decay = optimizer.defaults["betas"][0]
    for steps, (version, members) in enumerate(sorted(versions.items()), start=1):
        total = sum(
            samples * layered.targets(layers, workload.seed, name_key(name), number)[:, columns].double()
            for name, number, samples in members
        )
        weights.grad = weights - total / sum(samples for _, _, samples in members)
        optimizer.step()
        if version in probes:
            newest_share = (1 - decay) / (1 - decay**steps)  # of this mean, in Adam's first moment
            error = float((probed(version) - weights).abs().max()) / ADAM["lr"] / newest_share
            if not error <= (NARROW_TOLERANCE if narrow else TOLERANCE):
                yield f"the mean of version {version} is off by {error:.2g}"
                return
            weights.copy_(probed(version))
