"""`python -m benchmarks.weather.roles SYSTEM DIRECTORY NAME`: a trainer, or a peer's rank or lighthouse."""

import signal
import sys
from functools import partial
from pathlib import Path

from benchmarks.harness.records import Desk

LIGHTHOUSE = "keeper-0"

# Imports are late, so that a peer's ranks and loaders do not carry PyTorch, and Headrace needs no ADIOS2.


def train_with_headrace(desk: Desk, name: str) -> None:
    from benchmarks.harness.layered_trainer import train
    from benchmarks.weather.learner import Learner

    train(desk, name, partial(Learner, desk))


def train_with_peer(system: str, desk: Desk, name: str, number: int) -> None:
    from benchmarks.sst.loader import Loader

    loader = Loader(desk, number)
    from benchmarks.sst.layered import with_ddp, with_torchft
    from benchmarks.weather.learner import Learner

    learner = Learner(desk, desk.workload(), desk.notebook(name), name)
    if system == "torchft":
        with_torchft(desk, number, loader, learner, LIGHTHOUSE)
    else:
        with_ddp(desk, number, loader, learner, halved=system == "ddp_half")


def main(system: str, desk: Desk, name: str) -> None:
    role, _, number = name.partition("-")
    if system == "headrace":
        train_with_headrace(desk, name)
    elif role == "trainer":
        train_with_peer(system, desk, name, int(number))
    elif role == "rank":
        from benchmarks.sst.roles import simulate

        simulate(desk, name, int(number))
    else:
        from benchmarks.sst.layered import open_lighthouse

        _serving = open_lighthouse(desk)
        signal.pause()


if __name__ == "__main__":
    main(sys.argv[1], Desk(Path(sys.argv[2])), sys.argv[3])
