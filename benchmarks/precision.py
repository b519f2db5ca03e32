"""Float32 against bfloat16 on the wire, by held-out loss at equal wall time, and at equal versions.

The turbulence surrogate is widened until the exchange is much of a step, and one trainer in four stalls
now and then. journal/bf16.md has the figures.
"""

import argparse
import sys
import time
from pathlib import Path
from statistics import median
from typing import Any

import msgspec
import numpy as np
import torch
from torch import nn

import headrace
from benchmarks.rounds import site
from headrace.examples.turbulence.evaluate import score
from headrace.examples.turbulence.plasma import Plasma
from headrace.examples.turbulence.simulate import put_step, wait_for_trainers
from headrace.examples.turbulence.surrogate import Surrogate

TRAINERS, BATCH, WIDTH = 8, 32, 1400  # two million parameters
MOMENTS = 1000  # of the plasma's history, which the rank visits at random
STALL_S, STALL_EVERY = 0.3, 100
EQUAL_VERSION, SMOOTHED = 150, 3  # a loss is the mean over a few models, ten versions apart


def widened(seed: int) -> Surrogate:
    torch.manual_seed(seed)
    model = Surrogate()
    inputs, outputs = model.field[0].in_features, model.field[-1].out_features
    layers = nn.Linear(inputs, WIDTH), nn.SiLU(), nn.Linear(WIDTH, WIDTH), nn.SiLU()
    model.field = nn.Sequential(*layers, nn.Linear(WIDTH, outputs))
    return model


def simulate(directory: Path, seed: int, trainers: int) -> None:
    plasma, random = Plasma(seed), np.random.default_rng(seed)
    with headrace.Producer() as out:
        wait_for_trainers(trainers)
        step = 0
        while not (directory / "finish").exists():
            step += 1
            # put_step shows the moment step / steps.
            put_step(out, plasma, step, step * MOMENTS / random.integers(1, MOMENTS))
            time.sleep(0.01)


def train(directory: Path, seed: int, seconds: float, index: int) -> None:
    model, random = widened(seed), np.random.default_rng([seed, index])
    optimizer = torch.optim.Adam(model.parameters(), lr=1e-3)
    # The schedule cannot know how many versions will fit in the time.
    schedule = torch.optim.lr_scheduler.LambdaLR(
        optimizer, lambda v: min((v + 1) / 30, (30 / (v + 1)) ** 0.5)
    )
    kept: dict[str, list[dict]] = {"at_time": [], "at_version": []}
    figures, stop_at = {"versions": 0}, float("inf")

    def keep(version: int, how: str) -> None:
        if time.monotonic() < stop_at:
            figures["versions"] = version
            if index == 0 and version % 10 == 0:
                state = {name: value.clone() for name, value in model.state_dict().items()}
                for key in kept if version <= EQUAL_VERSION else ["at_time"]:
                    kept[key] = [*kept[key], state][-SMOOTHED:]

    trainer = headrace.Trainer(model, optimizer, schedule, on_version=keep)
    for batch in trainer.batches(BATCH):
        stop_at = min(stop_at, time.monotonic() + seconds)
        if time.monotonic() > stop_at:
            break
        loss = model.loss(batch.kinds)
        loss.backward()
        if index % 4 == 3 and random.random() < 1 / STALL_EVERY:
            time.sleep(STALL_S)
        trainer.step(loss)
    trainer.close()
    if index == 0:
        losses = {f"loss_{key}": held_out_loss(states, seed) for key, states in kept.items()}
        (directory / "figures").write_bytes(msgspec.json.encode(figures | losses))


def held_out_loss(states: list[dict], seed: int) -> float:
    model, losses = widened(seed), []
    for state in states:
        model.load_state_dict(state)
        losses.append(score(model, seed).potential.mean())
    return float(np.mean(losses))


def measure(dtype: str, seed: int, seconds: float, trainers: int = TRAINERS) -> dict[str, float]:
    with site.scratch("precision") as directory:
        command = [sys.executable, "-m", __name__, str(directory), str(seed)]
        with headrace.LocalRun(
            directory / "run",
            simulation=[*command, str(trainers)],
            training=[*command, str(seconds)],
            trainers=trainers,
            stagers=trainers,
            settings={"staging": {"unseen_mb": 1, "reservoir_mb": 16}, "training": {"wire_dtype": dtype}},
            env=site.ENVIRONMENT,
            wrap=site.number_trainers,
        ) as run:
            time.sleep(seconds)
            site.await_that((directory / "figures").exists, "the held-out loss")
            ledger = site.finish_run(directory, run)
        if violations := ledger.audit():
            raise SystemExit(f"The audit failed: {violations[0]}")
        return msgspec.json.decode((directory / "figures").read_bytes())


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks precision", description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--seconds", type=float, default=30, help=f"enough for {EQUAL_VERSION} versions")
    options = parser.parse_args(argv)

    ratios = []
    for seed in options.seeds:
        wide, narrow = (measure(dtype, seed, options.seconds) for dtype in ("float32", "bfloat16"))
        print(f"seed {seed}:", ", ".join(f"{key} {wide[key]:.4g} to {narrow[key]:.4g}" for key in wide))
        ratios.append({f"{key}_ratio": narrow[key] / wide[key] for key in wide})
    return {key: round(median(ratio[key] for ratio in ratios), 3) for key in ratios[0]}


if __name__ == "__main__":
    arguments = Path(sys.argv[1]), int(sys.argv[2])
    if sys.argv[4:]:
        train(*arguments, float(sys.argv[3]), int(sys.argv[4]))
    else:
        simulate(*arguments, int(sys.argv[3]))
