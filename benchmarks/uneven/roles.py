"""`python -m benchmarks.uneven.roles SYSTEM DIRECTORY NAME`: a mid-size case's trainer, or a peer's rank."""

import sys
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.harness.records import Desk

# Imports are late, so that a peer's ranks and loaders do not carry PyTorch, and Headrace needs no ADIOS2.


def train_with_headrace(desk: Desk, name: str) -> None:
    from benchmarks.harness.layered_trainer import train
    from benchmarks.uneven.learner import Learner

    train(desk, name, Learner)


def train_with_peer(desk: Desk, name: str, number: int, batches: Any) -> None:
    from benchmarks.sst.elastic import with_elastic_ddp
    from benchmarks.uneven.learner import Learner

    notebook = desk.notebook(name)
    with_elastic_ddp(desk, number, notebook, batches, Learner(desk.workload(), notebook, name))


def main(system: str, desk: Desk, name: str) -> None:
    role, _, number = name.partition("-")
    if system == "headrace":
        train_with_headrace(desk, name)
    elif role == "trainer":
        from benchmarks.sst.restarts import supervise

        supervise(desk, int(number), partial(train_with_peer, desk, name, int(number)))
    else:
        from benchmarks.sst.roles import simulate

        simulate(desk, name, int(number))


if __name__ == "__main__":
    main(sys.argv[1], Desk(Path(sys.argv[2])), sys.argv[3])
