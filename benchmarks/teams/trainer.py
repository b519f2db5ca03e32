"""One trainer of the `teams` benchmark: `python -m benchmarks.teams.trainer FOLDER SYSTEM`.

It notes when each step ends. At the end it checks its shards against plain Adam on one period of each layer.
"""

import json
import os
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

import headrace
from benchmarks.harness import layered

RATE, NODES = 1e-4, 2
FIRST = "trainer-0"  # the other waits until it is told to join


@dataclass(frozen=True)
class Case:
    parameters: int
    layers: int
    team: int
    compute_s: float
    wire: str
    steps: int  # that are timed
    keeps_gathered: bool  # between the two passes, which is faster, and takes a whole model for each trainer
    commit_every_s: float = 0.0  # in a further run; with 0, that run is a lone trainer's instead


class Step(NamedTuple):
    version: int | None
    at: float
    passes_s: float  # forward and backward, with the team's own collectives


class Layer(nn.Module):
    def __init__(self, period: Tensor, target: Tensor, width: int, device: layered.Device) -> None:
        super().__init__()
        self.weight = nn.Parameter(torch.from_numpy(np.resize(period.numpy(), (width, width))).clone())
        self._target, self._device = target, device

    def forward(self, x: Tensor) -> Any:
        return layered._Layer.apply(x, self.weight, self._target, self._device)


def build(case: Case, mesh: Any, device: layered.Device) -> nn.Sequential:
    model, width = nn.Sequential(), layered.layer_width(case.parameters, case.layers)
    policy = MixedPrecisionPolicy(getattr(torch, case.wire))
    for period, target in zip(
        layered.first_weights(case.layers, 0), layered.targets(case.layers, 1), strict=True
    ):
        model.append(layer := Layer(period, target, width, device))
        if mesh is not None:
            fully_shard(layer, mesh=mesh, reshard_after_forward=not case.keeps_gathered, mp_policy=policy)
    if mesh is not None:
        fully_shard(model, mesh=mesh)
    return model


def check(case: Case, model: nn.Sequential, updates: int) -> None:
    periods, targets = layered.first_weights(case.layers, 0), layered.targets(case.layers, 1)
    optimizer, periods.grad = torch.optim.Adam([periods], RATE), torch.empty_like(periods)
    for _ in range(updates):
        layered.write_gradient(periods, targets, periods.grad)
        optimizer.step()
    weight: Any
    for weight, period in zip(model.parameters(), periods.numpy(), strict=True):
        row = weight.__create_chunk_list__()[0].offsets[0] if hasattr(weight, "to_local") else 0
        own = getattr(weight, "_local_tensor", weight).detach().numpy()
        expected = np.resize(np.roll(period, -row * own.shape[1]), own.shape)
        if not np.abs(own - expected).mean() < RATE / 4:
            sys.exit(f"The weights are not those of {updates} steps of Adam.")


def main(folder: Path, system: str) -> None:
    layered.keep_freed_memory()
    case = Case(**json.loads((folder / "case.json").read_text()))
    mesh = (
        None if system == "alone" else headrace.team_mesh(**{"shard": case.team} if system == "hsdp" else {})
    )  # type: ignore[arg-type]
    model = build(case, mesh, device := layered.SimulatedAccelerator(case.layers))
    optimizer = torch.optim.Adam(model.parameters(), RATE, fused=True)

    def note(version: int | None, passes_s: float = 0.0) -> None:
        if os.environ.get("RANK", "0") == "0":
            with open(folder / f"{os.environ.get('HEADRACE_NAME', system)}.jsonl", "a") as file:
                print(json.dumps(Step(version, time.monotonic(), passes_s)), file=file)

    def forward() -> Any:
        device.schedule(time.monotonic(), case.compute_s)
        loss = model(torch.ones((), requires_grad=True))
        device.forward(())
        return loss

    if system == "hsdp":
        for version in range(1, case.steps + 3):
            forward().backward()
            optimizer.step()
            optimizer.zero_grad()
            note(version)
        return check(case, model, version)
    trainer = headrace.Trainer(model, optimizer, mesh=mesh)
    while os.environ["HEADRACE_NAME"] != FIRST and not (folder / "join").exists():
        (folder / "ready").touch()
        time.sleep(0.01)
    note(0)
    for _ in trainer.batches(1):
        began = time.monotonic()
        trainer.backward(loss := forward())
        passes_s = time.monotonic() - began
        if (outcome := trainer.step(loss)).applied:
            note(outcome.version, passes_s)
    check(case, model, trainer.version)


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
