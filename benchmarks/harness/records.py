"""What ranks and trainers write down, and how they learn of the workload and its window.

Each process appends to a file of its own with one system call a record, so a kill loses nothing that was
written. Times are `time.monotonic()`, which all the processes of a machine share.
"""

import os
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct

from benchmarks.harness.workload import Workload

LENGTH_BYTES = 4


class Entry(Struct, array_like=True, tag=True):
    pass


class Ready(Entry):
    """Set-up is over. `id` is a rank's incarnation, or a trainer's name in the ledger."""

    id: int


class Call(Entry):
    """Time in Headrace's code. Opening counts as step -1, and closing as the step after the last."""

    step: int
    began: float
    ended: float
    queued_s: float  # of that, waiting for a core


class Put(Entry):
    step: int
    kind: int
    count: int
    kept: bytes  # the keys of the samples that the receipt says were copied


class Delivery(Entry):
    """A batch, written before its gradient is offered."""

    number: int
    size: int
    keys: bytes
    incarnations: bytes  # uint64, one a key
    fresh: bytes  # bool, one a key


class Stepped(Entry):
    number: int
    status: str
    version: int | None
    harness_cpu_s: float  # spent inside the compute time
    # When the trainer asked for the batch, had it, offered its gradient, and knew the outcome.
    asked: float
    served: float
    offered: float
    ended: float


class Checked(Entry):
    """A batch that was compared with what was put, and used."""

    time: float
    keys: bytes
    cpu_s: float  # of comparing


class Moved(Entry):
    version: int
    how: str
    time: float


class Weights(Entry):
    version: int
    digest: int
    updates: int  # as the optimizer counts them


class Probe(Entry):
    version: int
    values: bytes  # float32: some weights of each layer


class Problem(Entry):
    text: str


Record = Ready | Call | Put | Delivery | Stepped | Checked | Moved | Weights | Probe | Problem


class Notebook:
    def __init__(self, path: Path) -> None:
        self._fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def write(self, record: Record) -> None:
        body = msgspec.msgpack.encode(record)
        os.write(self._fd, len(body).to_bytes(LENGTH_BYTES, "little") + body)


def read_notebook(path: Path) -> Iterator[Record]:
    data, decode, at = memoryview(path.read_bytes()), msgspec.msgpack.Decoder(Record).decode, 0
    while True:
        start = at + LENGTH_BYTES
        at = start + int.from_bytes(data[at:start], "little")
        if at > len(data):
            return
        yield decode(data[start:at])


class Desk:
    """The directory that the harness's processes share. Headrace's run directory is `run`, inside it."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.run = directory / "run"
        self._notebooks = directory / "notebooks"
        self._workload = directory / "workload.json"
        self._opening = directory / "opens_at"

    def set_up(self, workload: Workload) -> None:
        self._notebooks.mkdir(parents=True)
        self._workload.write_bytes(msgspec.json.encode(workload))

    def workload(self) -> Workload:
        return msgspec.json.decode(self._workload.read_bytes(), type=Workload)

    def notebook(self, name: str) -> Notebook:
        return Notebook(self._notebooks / f"{name}.{os.getpid()}")

    def notebooks(self) -> list[tuple[str, list[Record]]]:
        """One for each process, under its name. A name that was restarted has several."""
        return [(path.stem, list(read_notebook(path))) for path in sorted(self._notebooks.iterdir())]

    def counters(self, name: str, count: int) -> np.ndarray:
        """Integers that all who ask for the name share. They start at 0; give each a single writer."""
        with open(self.directory / name, "ab") as file:
            file.truncate(8 * count)
        return np.asarray(np.memmap(self.directory / name, np.int64, "r+"))

    def announce(self, opens_at: float) -> None:
        draft = self._opening.with_suffix(".draft")
        draft.write_text(repr(opens_at))
        draft.rename(self._opening)

    def await_announcement(self, patience_s: float = float("inf")) -> float:
        give_up_at = time.monotonic() + patience_s
        while not self._opening.exists() and time.monotonic() < give_up_at:
            time.sleep(0.1)
        return float(self._opening.read_text())


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))
