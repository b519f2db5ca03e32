"""Restarts a peer's trainer that was killed. `elastic` is what the trainers then do.

A kill takes only the process that trains. Its loader lives on, with its buffer and its SST streams, even
where Headrace loses the whole node.
"""

import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from multiprocessing import get_context
from multiprocessing.connection import Connection
from typing import TYPE_CHECKING

from benchmarks.harness.records import Desk
from benchmarks.sst.launch import PeerRun, die_with_parent
from benchmarks.sst.pieces import Piece

if TYPE_CHECKING:
    from benchmarks.sst.loader import Loader

POLL_S = 0.005
Batches = Iterator[list[tuple[Piece, int]]]


class Roll:
    """What the driver and the trainers share, by trainer."""

    def __init__(self, desk: Desk) -> None:
        trainers = desk.workload().training.trainers
        self.pids = desk.counters("training_pids", trainers)  # 0 while it has no process
        self.held = desk.counters("held", trainers)  # 1 while it must stay dead
        self.kills = desk.counters("kills", trainers)
        self.awaits = desk.counters("awaits", trainers)  # the number of the group that it is ready to join

    @property
    def group(self) -> int:
        """The number of the process group, from 1. Each kill calls for a new one."""
        return 1 + int(self.kills.sum())


class RestartingRun(PeerRun):
    """A run whose trainers `supervise` themselves, so that a `Saboteur` may kill them."""

    def pid(self, name: str) -> int | None:
        role, _, number = name.partition("-")
        return int(Roll(self._desk).pids[int(number)]) or None if role == "trainer" else None

    def hold(self, name: str) -> None:
        role, _, number = name.partition("-")
        if role == "trainer":
            roll = Roll(self._desk)
            roll.held[int(number)] = 1
            roll.kills[int(number)] += 1

    def release(self, name: str) -> None:
        role, _, number = name.partition("-")
        if role == "trainer":
            Roll(self._desk).held[int(number)] = 0


def supervise(desk: Desk, number: int, train: Callable[[Batches], None]) -> None:
    """Runs `train` in a child, and again after each kill.

    The child asks this process for its batches, so that its death leaves the loader's pipe in order.
    """
    from benchmarks.sst.loader import Loader

    loader, roll, context = Loader(desk, number), Roll(desk), get_context("fork")
    loader.await_streams()
    filled = loader.filled()
    while True:
        ours, theirs = context.Pipe()
        child = context.Process(target=_train, args=(train, loader, theirs))
        child.start()
        theirs.close()
        roll.pids[number] = child.pid
        with ours, suppress(EOFError, ConnectionError):
            while True:
                ours.recv()
                ours.send(next(filled))
        roll.pids[number] = 0
        child.join()
        if child.exitcode != -signal.SIGKILL or not roll.kills[number]:
            sys.exit(f"The trainer exited with {child.exitcode}.")
        while roll.held[number]:
            time.sleep(POLL_S)


def _train(train: Callable[[Batches], None], loader: "Loader", pipe: Connection) -> None:
    def batches() -> Batches:
        while True:
            pipe.send(None)
            yield loader.read(*pipe.recv())

    die_with_parent()
    train(batches())
