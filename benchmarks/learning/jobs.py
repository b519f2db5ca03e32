"""Does a run learn as much when it is split into jobs, or loses its stagers one after another?

One stream is trained on in one job, in five with changing numbers of nodes, and in one whose stagers are each
killed twice. A control has the five jobs and saves nothing. All nodes together always take the same batch,
and the ranks go by the version, so that each run has about as many rounds for each step.
"""

import os
import signal
import statistics
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec
import numpy as np

import headrace
from headrace.core.samples import Holdout, PutId
from headrace.core.settings.run import Run
from headrace.examples.turbulence.plasma import SAMPLES_PER_STEP, Plasma
from headrace.examples.turbulence.simulate import put_step, wait_for_trainers

RANKS, BATCH, OVERLOAD = 2, 384, 3
ROUNDS_PER_STEP = SAMPLES_PER_STEP / OVERLOAD / (BATCH / 2)
NODES, CHANGING_NODES = 3, (3, 2, 4, 1, 3)
PATIENCE_S = 0.5  # a rank never waits longer for the trainers, who may be waiting for it
VERSION, STEP = 0, 1  # places in the file of progress


@dataclass(frozen=True)
class Job:
    seed: int
    steps: int  # of the whole run
    nodes: int = NODES
    first: int = 0
    stop: int = 0


def progress_of(directory: Path, mode: str = "r+") -> np.memmap:
    return np.memmap(directory / "progress", np.int64, mode, shape=(2,))


def rank(job: Job, progress: np.memmap, may_end: Callable[[], bool] = lambda: True) -> None:
    with headrace.Producer() as out:
        plasma = Plasma(job.seed, out.rank, RANKS)
        wait_for_trainers(job.nodes)
        for step in range(job.first, job.stop):
            deadline = time.monotonic() + PATIENCE_S
            while progress[VERSION] < (step - 2) * ROUNDS_PER_STEP and time.monotonic() < deadline:
                time.sleep(0.002)
            while step == job.stop - 1 and not may_end():
                time.sleep(0.05)
            put_step(out, plasma, step, job.steps)
            progress[STEP] = step


def trainer(job: Job, progress: np.memmap, factor: Callable[[int], float] = lambda done: 1.0) -> None:
    """`factor` multiplies the rate, after so many updates."""
    from headrace.examples.turbulence.surrogate import build

    model, optimizer, scheduler = build(job.seed, round(job.steps * ROUNDS_PER_STEP))
    (schedule,) = scheduler.lr_lambdas
    scheduler.lr_lambdas = [lambda done: schedule(done) * factor(done)]
    training = headrace.Trainer(model, optimizer, scheduler, evaluate=lambda batch: model.loss(batch.kinds))
    for batch in training.batches(BATCH // job.nodes):
        loss = model.loss(batch.kinds)
        loss.backward()
        training.step(loss)
        progress[VERSION] = training.version


def train(whole: Job, directory: Path, nodes: tuple[int, ...], kills: int = 0, **staging) -> headrace.Ledger:
    directory.mkdir(parents=True)
    progress = progress_of(directory, "w+")
    settings = {
        "run": {"seed": whole.seed},
        "staging": {"reservoir_mb": 16, "held_out_mb": 16, **staging},
        "training": {"held_out_share": 0.1, "evaluate_every": 4},
    }
    for number, count in enumerate(nodes):
        first, stop = (whole.steps * each // len(nodes) for each in (number, number + 1))
        job = msgspec.json.encode(replace(whole, nodes=count, first=first, stop=stop)).decode()
        settings["staging"]["unseen_mb"] = 8 / count
        with headrace.LocalRun(
            directory,
            simulation=[sys.executable, __file__, "rank", job],
            ranks=RANKS,
            training=[sys.executable, __file__, "trainer", job],
            trainers=count,
            stagers=count,
            settings=settings,
            env={"OMP_NUM_THREADS": "1", "MKL_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"},
        ) as run:
            _kill_in_turn(run, progress, whole, kills)
            run.wait(timeout_s=900)
    return headrace.Ledger.open(directory)


def _kill_in_turn(run: headrace.LocalRun, progress: np.memmap, job: Job, kills: int) -> None:
    for number in range(kills):
        name, deadline = f"stager-{number % job.nodes}", time.monotonic() + 900
        while progress[STEP] < job.steps * (number + 1) / (kills + 1) or not (pid := run.pid(name)):
            if run.closed or time.monotonic() > deadline:
                raise RuntimeError(f"The run ended or stood still before {name} could be killed.")
            time.sleep(0.02)
        os.kill(pid, signal.SIGKILL)


def compare_jobs(seed: int, steps: int, directory: Path) -> dict:
    whole = Job(seed, steps)
    ledgers = {
        "one_job": train(whole, directory / "one-job", (NODES,)),
        "requeue": train(whole, directory / "requeue", CHANGING_NODES),
        "churn": train(whole, directory / "churn", (NODES,), kills=2 * NODES),
        "unsaved": train(whole, directory / "unsaved", CHANGING_NODES, carry_over_mb=0),
    }
    losses, thirds = true_losses(ledgers, whole, directory / "one-job")

    def reported_error(name: str, key: str = "held_out_mean") -> float:
        """The mean does not lag here: the rate is near 0 by the end, so the model stands still."""
        return abs(headrace.status(directory / name)[key] / statistics.mean(losses[name].values()) - 1)

    return {
        **{f"{name}_loss_ratio": max(thirds[name]) / max(thirds["one_job"]) for name in list(ledgers)[1:]},
        "reported_loss_error": reported_error("requeue"),
        "last_reported_loss_error": reported_error("requeue", "held_out_loss"),
        "unsaved_reported_loss_error": reported_error("unsaved"),
        "jobs_promises_held": not any(ledger.audit() or ledger.unproven() for ledger in ledgers.values()),
        "jobs_rounds": {name: ledger.committed for name, ledger in ledgers.items()},
        "loss_by_third": thirds,
    }


def true_losses(ledgers: dict[str, headrace.Ledger], job: Job, any_run: Path) -> tuple[dict, dict]:
    """Each committed model's held-out loss: by step, and by third of the run."""
    from benchmarks.learning.offline import Stream
    from benchmarks.learning.roles import Experiment

    seed, steps = job.seed, job.steps
    stream = Stream(Experiment(seed, steps, RANKS))
    holdout = Holdout(Run.open(any_run).config)
    held_out = [step for step in range(steps) if PutId(0, 1, step, "tiles", 1) in holdout]
    losses = {name: _losses_by_step(ledger, stream, held_out) for name, ledger in ledgers.items()}
    thirds = {
        name: [
            statistics.mean(loss for step, loss in own.items() if 3 * step // steps == n) for n in range(3)
        ]
        for name, own in losses.items()
    }
    return losses, thirds


def _losses_by_step(ledger: headrace.Ledger, stream, held_out: list[int]) -> dict[int, float]:
    """The committed model's loss on all samples of each held-out step, made afresh outside Headrace."""
    import torch

    from headrace.examples.turbulence.surrogate import Surrogate

    model = Surrogate()
    model.load_state_dict(ledger.state_dict())
    with torch.no_grad():
        rows = np.arange(SAMPLES_PER_STEP)
        return {step: model.loss(stream.kinds(step * SAMPLES_PER_STEP + rows)).item() for step in held_out}


if __name__ == "__main__":
    given = msgspec.json.decode(sys.argv[2], type=Job)
    {"rank": rank, "trainer": trainer}[sys.argv[1]](given, progress_of(Path(os.environ["HEADRACE_RUN"])))
