"""The ranks and trainers of the learning benchmark: the example's, with a set overload and stalls.

How fast trainers go depends on the machine, so no fixed pace gives three times what they take. Instead
each trainer adds up, in a small shared file, the fresh samples that its applied batches had room for,
and the ranks offer three times that. The slow simulation offers a fifth of it.
"""

import os
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

import headrace
from headrace.examples.turbulence.plasma import SAMPLES_PER_STEP, Plasma
from headrace.examples.turbulence.simulate import put_step, wait_for_trainers

SLOW_LOAD = 0.2


@dataclass(frozen=True)
class Experiment:
    seed: int = 0
    steps: int = 450
    ranks: int = 4
    trainers: int = 8
    batch: int = 64
    replay_share: float = 0.5
    overload: float = 3.0
    patience_s: float = 0.5  # a rank never waits longer for the trainers, who may be waiting for it
    # A stager's. All of them together hold under 1% of the stream, so they cannot hide the overload.
    unseen_mb: float = 0.5
    stall_s: float = 1.0  # a quarter of the trainers sleep this long, in mid-batch,
    stall_every: int = 25  # once in so many batches
    train_on: float = 0.0  # the share of the schedule that comes after the stream, on replays alone

    @property
    def stalling(self) -> int:
        return self.trainers // 4

    @property
    def offered(self) -> int:
        return self.steps * SAMPLES_PER_STEP

    @property
    def rounds(self) -> int:
        """For the schedule: how many the run would take without the stalling trainers."""
        fresh = (self.trainers - self.stalling) * self.batch * (1 - self.replay_share)
        return round(self.offered / self.overload / fresh / (1 - self.train_on))


def slowed(experiment: Experiment) -> Experiment:
    """As many rounds, on a stream of a fifth of what trainers could take. A buffer has room for a step."""
    steps = max(1, round(experiment.steps * SLOW_LOAD / experiment.overload))
    return replace(experiment, steps=steps, overload=SLOW_LOAD, patience_s=5.0, unseen_mb=8.0)


def intake_counts(directory: Path, experiment: Experiment, mode: str = "r+") -> np.memmap:
    """For each trainer, the fresh samples that full batches would have held, over its applied gradients."""
    return np.memmap(directory / "intake_counts", np.float64, mode, shape=(experiment.trainers,))


def rank(experiment: Experiment, taken: np.memmap) -> None:
    with headrace.Producer() as out:
        plasma = Plasma(experiment.seed, out.rank, experiment.ranks)
        wait_for_trainers(experiment.trainers)
        for step in range(experiment.steps):
            deadline = time.monotonic() + experiment.patience_s
            while step * SAMPLES_PER_STEP > experiment.overload * taken.sum() and time.monotonic() < deadline:
                time.sleep(0.002)
            put_step(out, plasma, step, experiment.steps)


def trainer(experiment: Experiment, taken: np.memmap) -> None:
    from headrace.examples.turbulence.surrogate import build

    index = int(os.environ["HEADRACE_NAME"].rpartition("-")[2])
    stalls = index % 4 == 3
    random = np.random.default_rng([experiment.seed, index])
    model, optimizer, scheduler = build(experiment.seed, experiment.rounds)
    training = headrace.Trainer(model, optimizer, scheduler)
    for batch in training.batches(experiment.batch):
        loss = model.loss(batch.kinds)
        loss.backward()
        if stalls and random.random() < 1 / experiment.stall_every:
            time.sleep(experiment.stall_s)
        if training.step(loss).applied:
            taken[index] += experiment.batch * (1 - experiment.replay_share)


def command(role: str, experiment: Experiment) -> list[str]:
    return [sys.executable, __file__, role, msgspec.json.encode(experiment).decode()]


if __name__ == "__main__":
    given = msgspec.json.decode(sys.argv[2], type=Experiment)
    {"rank": rank, "trainer": trainer}[sys.argv[1]](
        given, intake_counts(Path(os.environ["HEADRACE_RUN"]), given)
    )
