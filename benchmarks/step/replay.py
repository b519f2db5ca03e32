"""Checks every mean of a run, from the weights that it led to.

The trainers say which of their gradients were in which version, and with how many samples. Each gradient is
known from its trainer and its number, so this module can work out every mean and step Adam itself, in
float64, on one period of each layer. Every weight that any trainer computed from must be close to the result.
Only the weights are looked at, so it does not matter where or in how many parts the optimizer was stepped.
"""

from collections import defaultdict

import numpy as np
import torch

from benchmarks.harness import layered
from benchmarks.step.board import MISSED, Board
from benchmarks.step.setup import ADAM, SEED, Setup

# The most that a weight may be off, by the dtype on the wire. journal/measuring-the-step.md compares these
# with the errors of rounding, and with those of a contribution that is left out or wrongly weighted.
TOLERANCE = {"float32": 5e-6, "bfloat16": 2e-3}


def check_means(board: Board, setup: Setup) -> tuple[float, list[str]]:
    """The largest error in any weight, and a sentence for each thing that is wrong."""
    contributions, observations, problems = defaultdict(list), defaultdict(list), []
    for trainer in board.present():
        for number, batch in enumerate(board.begun(trainer)):
            base, version = int(batch["base"]), int(batch["version"])
            observations[base].append((int(batch["weights"]), float(batch["spread"])))
            if version != MISSED:
                contributions[version].append((trainer, number, int(batch["samples"])))
                if version != base + 1:
                    problems.append(
                        f"trainer {trainer}'s gradient from version {base} is in version {version}"
                    )

    weights = layered.first_weights(setup.layers, SEED).double()
    optimizer, worst = torch.optim.Adam([weights], **ADAM), 0.0
    for version in range(board.settled() + 1):
        if version:
            if not contributions[version]:
                return worst, [*problems, f"no trainer had a gradient in version {version}"]
            weights.grad = _mean(weights, contributions[version])
            optimizer.step()
        if len({digest for digest, _ in observations[version]}) != 1:
            return worst, [*problems, f"the trainers did not hold one set of weights at version {version}"]
        errors = np.abs(board.weights(observations[version][0][0]) - weights.numpy())
        # The weight that counts updates grows without bound, and nothing pulls its rounding errors back.
        errors[:, 0] /= 1 + version * weights[0, 0].item()
        error = float(errors.max() + np.max([spread for _, spread in observations[version]]))
        if not error <= TOLERANCE[setup.wire_dtype]:
            return worst, [*problems, f"a weight of version {version} is off by {error:.2g}"]
        worst = max(worst, error)
    return worst, problems


def _mean(weights: torch.Tensor, contributions: list[tuple[int, int, int]]) -> torch.Tensor:
    total, gradient = torch.zeros_like(weights), torch.empty_like(weights)
    for trainer, number, samples in contributions:
        layered.write_gradient(weights, layered.targets(len(weights), SEED, trainer, number), gradient)
        total += samples * gradient
    return total / sum(samples for _, _, samples in contributions)
