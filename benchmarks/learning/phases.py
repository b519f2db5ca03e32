"""Does a run with few replays learn each of its phases, a burst among them, as well as offline training?

The stream has three regimes in turn, each with inputs of its own. The second is a burst of five times the
load. A small network is trained under overload, and then offline for as many steps on all that was offered.
The ranks go by the version, so that each step of theirs has as many rounds on any machine.
"""

import math
import os
import sys
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

import headrace
from benchmarks.learning.jobs import PATIENCE_S, VERSION, progress_of
from headrace.examples.turbulence.simulate import wait_for_trainers

PHASES = "first", "burst", "last"
BURST_FROM, BURST_UNTIL, BURST_TIMES = 0.45, 0.55, 5  # of the run; and of the load
TRAINERS, BATCH, COMPUTE_S, ROUNDS_PER_STEP, OVERLOAD = 2, 32, 0.03, 20, 3
INPUTS, WIDTH, RATE, NOISE, HELD_OUT = 6, 64, 3e-3, 0.2, 8192


@dataclass(frozen=True)
class Phases:
    seed: int = 0
    steps: int = 100
    replay_share: float = 0.1

    @property
    def rounds(self) -> int:
        return self.steps * ROUNDS_PER_STEP

    def phase_of(self, step: int) -> int:
        return (step >= BURST_FROM * self.steps) + (step >= BURST_UNTIL * self.steps)

    def samples(self, phase: int, count: int, stream: int) -> np.ndarray:
        """Rows of inputs and a target. Each phase lies elsewhere, and has a function of its own."""
        own, random = (
            np.random.default_rng([self.seed, phase]),
            np.random.default_rng([self.seed, phase, stream]),
        )
        x = random.normal(size=(count, INPUTS))
        y = np.sin(x @ own.normal(0, 0.5, (INPUTS, 4))).sum(1) / 2 + random.normal(0, NOISE, count)
        x[:, phase] += 4
        return np.column_stack([x, y]).astype(np.float32)

    def step(self, step: int) -> np.ndarray:
        phase, usual = self.phase_of(step), ROUNDS_PER_STEP * TRAINERS * BATCH * (1 - self.replay_share)
        return self.samples(phase, round(OVERLOAD * usual * (BURST_TIMES if phase == 1 else 1)), 2 + step)


def build(phases: Phases) -> tuple[Any, Any, Any]:
    import torch
    from torch import nn

    torch.manual_seed(phases.seed)
    layers = nn.Linear(INPUTS, WIDTH), nn.GELU(), nn.Linear(WIDTH, WIDTH), nn.GELU(), nn.Linear(WIDTH, 1)
    optimizer = torch.optim.Adam((model := nn.Sequential(*layers)).parameters(), RATE)

    def factor(done: int) -> float:
        return 0.55 + 0.45 * math.cos(math.pi * min(1.0, done / phases.rounds))

    return model, optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, factor)


def loss_of(model: Any, rows: Any) -> Any:
    return (model(rows[:, :-1])[:, 0] - rows[:, -1]).square().mean()


def fit(phases: Phases, batches: Iterable[np.ndarray]) -> Any:
    import torch

    model, optimizer, scheduler = build(phases)
    for rows in batches:
        optimizer.zero_grad()
        loss_of(model, torch.from_numpy(rows)).backward()
        optimizer.step()
        scheduler.step()
    return model


def fit_offline(phases: Phases, rounds: int) -> Any:
    offered, random = (
        np.concatenate([*map(phases.step, range(phases.steps))]),
        np.random.default_rng(phases.seed),
    )
    return fit(phases, offered[random.integers(len(offered), size=(rounds, TRAINERS * BATCH))])


def held_out_losses(phases: Phases, model: Any) -> np.ndarray:
    import torch

    held_out = (torch.from_numpy(phases.samples(phase, HELD_OUT, 1)) for phase in range(len(PHASES)))
    return np.array([loss_of(model, rows).item() for rows in held_out])


def compare_phases(phases: Phases, directory: Path) -> dict:
    directory.mkdir(parents=True)
    progress_of(directory, "w+")
    given = msgspec.json.encode(phases).decode()
    with headrace.LocalRun(
        directory,
        simulation=[sys.executable, "-m", __spec__.name, "rank", given],
        training=[sys.executable, "-m", __spec__.name, "trainer", given],
        trainers=TRAINERS,
        stagers=TRAINERS,
        settings={"run": {"seed": phases.seed}, "training": {"replay_share": phases.replay_share}},
        env={"OMP_NUM_THREADS": "1", "PYTHONPATH": str(Path(__file__).parents[2])},
    ) as run:
        run.wait(timeout_s=900)
    ledger, (model, _, _) = headrace.Ledger.open(directory), build(phases)
    model.load_state_dict(ledger.state_dict())
    offline = fit_offline(phases, ledger.committed)
    ratios = held_out_losses(phases, model) / held_out_losses(phases, offline)
    return {
        "worst_phase_ratio": float(ratios.max()),
        "ratio_by_phase": dict(zip(PHASES, ratios.round(3).tolist(), strict=True)),
        "phases_rounds": ledger.committed,
        "phases_promises_held": not (ledger.audit() or ledger.unproven()),
    }


def rank(phases: Phases, progress: np.memmap) -> None:
    with headrace.Producer() as out:
        wait_for_trainers(TRAINERS)
        for step in range(phases.steps):
            deadline = time.monotonic() + PATIENCE_S + 2 * ROUNDS_PER_STEP * COMPUTE_S
            while progress[VERSION] < step * ROUNDS_PER_STEP and time.monotonic() < deadline:
                time.sleep(0.005)
            out.put(step, rows=phases.step(step))


def trainer(phases: Phases, progress: np.memmap) -> None:
    model, optimizer, scheduler = build(phases)
    training = headrace.Trainer(model, optimizer, scheduler)
    for batch in training.batches(BATCH):
        time.sleep(COMPUTE_S)
        (loss := loss_of(model, batch["rows"])).backward()
        training.step(loss)
        progress[VERSION] = training.version


if __name__ == "__main__":
    {"rank": rank, "trainer": trainer}[sys.argv[1]](
        msgspec.json.decode(sys.argv[2], type=Phases), progress_of(Path(os.environ["HEADRACE_RUN"]))
    )
