"""A simulated trainer: its compute is a sleep, and the harness's own work is done inside that time.

The clock starts only once every array of the batch is in hand, so that none of Headrace's work can
hide in the sleep.
"""

import inspect
import itertools
import math
import sys
import time
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from benchmarks.harness.model import Learner, digest
from benchmarks.harness.records import Delivery, Desk, Moved, Problem, Ready, Stepped, Weights, sleep_until
from benchmarks.harness.samples import Contents, Keys, Verifier, make_keys
from benchmarks.harness.workload import Workload
from headrace import Trainer

GENEROUS = 16  # times `training.batch`: so many samples that bytes are what limits a batch
SPARE = 1.5  # times the parts that an accumulating loop usually has time for


class Part(NamedTuple):
    """The samples of one kind in a batch."""

    kind: int
    keys: Keys
    incarnations: Keys
    fresh: np.ndarray
    fields: dict[str, Any]


def unpack(batch: Any, workload: Workload) -> list[Part]:
    return [
        Part(
            number,
            make_keys(samples.rank, samples.step, number, samples.index),
            samples.incarnation.astype(np.uint64),
            samples.fresh.astype(bool),
            {field.name: samples[field.name] for field in kind.fields},
        )
        for number, kind in enumerate(workload.kinds)
        if len(samples := batch.kinds.get(kind.name, ()))
    ]


def batch_limits(workload: Workload) -> dict[str, int]:
    """The arguments of `Trainer.batches`. Code from before `max_bytes` can only count samples."""
    if accumulate := workload.training.accumulate:
        return {"size": math.ceil(SPARE * accumulate) * workload.training.batch}
    by_bytes = workload.training.by_bytes and not workload.training.by_count
    if by_bytes and "max_bytes" in inspect.signature(Trainer.batches).parameters:
        return {"size": GENEROUS * workload.training.batch, "max_bytes": workload.batch_bytes}
    return {"size": workload.training.batch}


def train(desk: Desk, name: str, held_back: bool = False, learner_type: type[Learner] = Learner) -> None:
    """A trainer that is `held_back` joins the run only when the window opens."""
    workload, notebook = desk.workload(), desk.notebook(name)
    training, verifier, contents = workload.training, Verifier(workload), Contents(workload)
    index = int(name.removeprefix("trainer-"))
    torch.set_num_threads(1)
    learner = learner_type(training.parameters, workload.seed, name)
    trainer = Trainer(
        learner.model,
        learner.optimizer,
        on_version=lambda version, how: notebook.write(Moved(version, how, time.monotonic())),
    )

    def note_weights() -> None:
        notebook.write(Weights(trainer.version, digest(learner.model.state_dict()), learner.updates))

    notebook.write(Ready(trainer.id))
    if held_back:
        sleep_until(desk.await_announcement())
    numbers = itertools.count(1)

    def loss_of(part: Any) -> torch.Tensor:
        """Each part takes the time of a batch of its own. Its backward pass comes on top of that."""
        began, loss = time.monotonic(), learner.forward()
        sleep_until(began + workload.compute_s(index, next(numbers), len(part), 0))
        return loss

    asked = time.monotonic()
    for number, batch in enumerate(trainer.batches(**batch_limits(workload)), start=1):
        began = time.monotonic()
        if training.accumulate:  # it shortens the batch, which is therefore checked afterwards
            seconds = training.accumulate * training.compute_ms / 1000
            loss = trainer.accumulate(batch, loss_of, training.batch, seconds)
        parts = unpack(batch, workload)
        served, cpu_before_s = began if training.accumulate else time.monotonic(), time.thread_time()
        notebook.write(
            Delivery(
                number,
                len(batch),
                b"".join(part.keys.tobytes() for part in parts),
                b"".join(part.incarnations.tobytes() for part in parts),
                b"".join(part.fresh.tobytes() for part in parts),
            )
        )
        for part in parts:
            for text in verifier.problems(part.kind, part.keys, part.fields):
                notebook.write(Problem(text))
        note_weights()
        if not training.accumulate:
            loss = learner.backward()
        nbytes = sum(int(contents.nbytes(part.keys).sum()) for part in parts) if training.by_bytes else 0
        cpu_s = time.thread_time() - cpu_before_s
        if not training.accumulate:
            sleep_until(served + workload.compute_s(index, number, len(batch), nbytes))
        offered = time.monotonic()
        outcome = trainer.step(loss)
        ended = time.monotonic()
        notebook.write(Stepped(number, outcome.status, outcome.version, cpu_s, asked, served, offered, ended))
        asked = ended
    note_weights()


if __name__ == "__main__":
    train(Desk(Path(sys.argv[1])), sys.argv[2])
