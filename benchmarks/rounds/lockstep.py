"""Trainers that all offer at the same moment, to Headrace or to Gloo, and check every element of the mean.

A conductor holds them between rounds, so that making gradients and checking results is never timed.
Each gradient repeats its own row of small whole numbers, so the right mean is known to everybody.
"""

import os
import socket
import sys
import time
from collections.abc import Callable
from multiprocessing.connection import Client, Connection
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
import torch.distributed as dist
import xxhash

import headrace
from benchmarks.harness.records import sleep_until
from benchmarks.rounds.site import PATIENCE_S, choose_congestion_control

PERIOD = 1021  # a prime, so that a misplaced slice does not line up
BATCH = 4
NOTICE_S = 0.01


class Turn(msgspec.Struct):
    """One trainer's part in one round."""

    index: int
    called: float
    in_hand: float
    returned: float
    samples: int
    version: int | None  # that holds its gradient
    updates: int  # how many times its optimizer was stepped


def _address(directory: Path) -> str:
    """A file, which any network namespace can reach, by a path that is short enough for a socket."""
    return f"/proc/self/fd/{os.open(directory, os.O_PATH)}/conductor"


class Conductor:
    def __init__(self, directory: Path, count: int) -> None:
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(_address(directory))
        self._listener.listen(count)
        self._listener.settimeout(PATIENCE_S)
        self._count, self._players = count, list[Connection]()

    def admit_everybody(self) -> None:
        with self._listener:
            self._players = [Connection(self._listener.accept()[0].detach()) for _ in range(self._count)]
        self._gather(None)

    def play(self, note: Callable[[], None] = lambda: None) -> tuple[list[Turn], float, bool]:
        """One round: the turns, the largest error in any element, and whether all weights are the same.

        `note` is called just before the steps, and just after them.
        """
        note()
        self._tell(time.monotonic() + NOTICE_S)
        turns = self._gather(Turn)
        note()
        self._tell(turns)
        errors, digests = zip(*self._gather(tuple[float, int]), strict=True)
        self._gather(None)
        return turns, max(errors), len(set(digests)) == 1

    def dismiss(self) -> None:
        self._tell(None)

    def _tell(self, message: Any) -> None:
        data = msgspec.msgpack.encode(message)
        for player in self._players:
            player.send_bytes(data)

    def _gather(self, kind: Any) -> list[Any]:
        if not all(player.poll(PATIENCE_S) for player in self._players):
            raise SystemExit("A trainer stopped answering.")
        return [msgspec.msgpack.decode(player.recv_bytes(), type=kind) for player in self._players]


class Player:
    def __init__(self, directory: Path, nbytes: int, count: int, index: int) -> None:
        rows = -(-nbytes // (4 * PERIOD))
        self.model = torch.nn.ParameterList([torch.zeros(rows, PERIOD)])
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=1.0)
        self.optimizer.register_step_pre_hook(lambda *_: self._stepped_at.append(time.monotonic()))
        self._stepped_at: list[float] = []
        self._gradient, self._before = torch.zeros(rows, PERIOD), np.zeros((rows, PERIOD), np.float32)
        self._directory, self._count, self._index = directory, count, index
        self._conductor: Connection | None = None
        self._round = 0

    def play(self, samples: int, step: Callable[[], tuple[int | None, float | None]]) -> bool:
        """`step` gives the version, and when it had the sum if that was before the optimizer's turn."""
        self._round += 1
        weights, rows = self.model[0].detach().numpy(), self._rows()
        self._before[:], self._gradient.numpy()[:] = weights, rows[self._index]
        self.model[0].grad = self._gradient
        self._stepped_at.clear()
        self._say(None)
        if (start_at := self._hear(float | None)) is None:
            return False
        sleep_until(start_at)
        called = time.monotonic()
        version, in_hand = step()
        returned = time.monotonic()
        in_hand = in_hand or max(self._stepped_at, default=returned)
        self._say(Turn(self._index, called, in_hand, returned, samples, version, len(self._stepped_at)))

        counted = [turn for turn in self._hear(list[Turn]) if version and turn.version == version]
        error = 0.0
        if counted and len(self._stepped_at) == 1:
            mean = np.average(rows[[t.index for t in counted]], 0, [t.samples for t in counted])
            self._before -= weights
            self._before -= mean.astype(np.float32)
            error = float(np.nan_to_num(np.abs(self._before, out=self._before).max(), nan=np.inf))
        self._say((error, xxhash.xxh3_64_intdigest(weights)))
        return True

    def _rows(self) -> np.ndarray:
        return np.random.default_rng(self._round).integers(-100, 101, (self._count, PERIOD))

    def _say(self, message: Any) -> None:
        self._conductor = self._conductor or Client(_address(self._directory))
        self._conductor.send_bytes(msgspec.msgpack.encode(message))

    def _hear(self, kind: Any) -> Any:
        return msgspec.msgpack.decode(self._conductor.recv_bytes(), type=kind)


def with_headrace(directory: Path, nbytes: int, count: int, index: int) -> None:
    player = Player(directory, nbytes, count, index)
    trainer = headrace.Trainer(player.model, player.optimizer)
    for batch in trainer.batches(BATCH):
        if not player.play(len(batch), lambda: (trainer.step(1.0).version, None)):
            break


def with_gloo(directory: Path, nbytes: int, count: int, index: int) -> None:
    """Gloo's best case: one flat tensor, summed in place, and timed before it is divided."""
    dist.init_process_group("gloo", f"file://{directory}/store", rank=index, world_size=count)
    player = Player(directory, nbytes, count, index)

    def step() -> tuple[int, float]:
        dist.all_reduce(player.model[0].grad)
        in_hand = time.monotonic()
        player.model[0].grad /= count
        player.optimizer.step()
        return 1, in_hand

    player.play(BATCH, step)  # its links are made in the first sum
    choose_congestion_control()
    while player.play(BATCH, step):
        pass


if __name__ == "__main__":
    with_headrace(Path(sys.argv[1]), *map(int, sys.argv[2:]))
