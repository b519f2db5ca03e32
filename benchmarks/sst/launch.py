"""Starts the peer's ranks and trainers, with its settings, and ends them again."""

import ctypes
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Container
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from benchmarks.harness.records import Desk, Ready

# Not taken from harness/drive.py, which would bring PyTorch into every rank.
ROOT, START_PATIENCE_S = Path(__file__).parents[2], 180.0
PR_SET_PDEATHSIG = 1
ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "TORCH_GLOO_LAZY_INIT": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    # SST allocates for every step. These stop malloc from handing that back and faulting it in again.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 40),
}


class Tuning(msgspec.Struct):
    piece_kb: int = 4096
    parameters: dict[str, str] = {}  # SST's own, over those in `for_engine`
    unseen_mb: int = 0  # less than the workload's, so that a slow link carries only what is trained on
    meet: str = ""  # the URL at which a layered workload's trainers meet; by default, a file on the desk
    cohorts: int = 1  # ranks feed only the trainers of their own, so that streams do not grow as N squared

    def cohort_of(self, number: int, among: int, count: int) -> range:
        """Of `count` ranks or trainers, those in the cohort that has this `number` `among` so many."""
        cohort, each = number * self.cohorts // among, count // self.cohorts
        return range(cohort * each, (cohort + 1) * each)

    def for_engine(self) -> dict[str, str]:
        usual = {
            "StepDistributionMode": "RoundRobin",
            "DataTransport": "WAN",
            "NetworkInterface": "lo",
            "StatsLevel": "0",
            "OpenTimeoutSecs": str(int(START_PATIENCE_S)),
        }
        return usual | self.parameters

    @classmethod
    def parse(cls, settings: list[str], **defaults: int) -> Self:
        """From words such as `piece_kb=1024` and `SpeculativePreloadMode=ON`."""
        parameters = defaults | dict(setting.split("=", 1) for setting in settings)
        own = {key: int(parameters.pop(key)) for key in ("piece_kb", "unseen_mb") if key in parameters}
        return cls(parameters=parameters, **own)

    def write(self, desk: Desk) -> None:
        (desk.directory / "tuning.json").write_bytes(msgspec.json.encode(self))

    @classmethod
    def at(cls, desk: Desk) -> Self:
        return msgspec.json.decode((desk.directory / "tuning.json").read_bytes(), type=cls)


class PeerRun:
    """Runs `python -m MODULE... DIRECTORY NAME` for each rank and trainer, as `headrace.LocalRun` would."""

    def __init__(
        self,
        desk: Desk,
        module: list[str],
        tuning: Tuning,
        place: Callable[[str, list[str]], list[str]] = lambda name, argv: argv,
    ) -> None:
        self._desk, self._module, self._place = desk, module, place
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        tuning.write(desk)

    def __enter__(self) -> Self:
        workload, directory = self._desk.workload(), self._desk.directory
        path = os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")]))
        names = [f"rank-{rank}" for rank in range(workload.simulation.ranks)]
        names += [f"trainer-{trainer}" for trainer in range(workload.training.trainers)]
        for name in names:
            with open(directory / f"{name}.log", "wb") as log:
                self._processes[name] = subprocess.Popen(
                    self._place(name, [sys.executable, "-m", *self._module, str(directory), name]),
                    env=os.environ | ENVIRONMENT | {"PYTHONPATH": path},
                    stdout=log,
                    stderr=log,
                    preexec_fn=die_with_parent,
                )
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes.values():
            process.kill()
        for process in self._processes.values():
            process.wait()

    def pid(self, name: str) -> int | None:
        """A loader has no name: as a trainer's child, it is watched and paused with that."""
        return self.pids().get(name)

    def pids(self) -> dict[str, int]:
        return {name: process.pid for name, process in self._processes.items()}

    def failures(self, killed: Container[str] = ()) -> list[str]:
        return [
            f"the peer's {name} exited with {p.poll()}"
            for name, p in self._processes.items()
            if p.poll() and name not in killed
        ]

    def await_start(self) -> None:
        deadline = time.monotonic() + START_PATIENCE_S
        while time.monotonic() < deadline and not self.failures():
            time.sleep(0.25)
            ready = sum(any(isinstance(r, Ready) for r in records) for _, records in self._desk.notebooks())
            if ready == len(self._processes):
                return
        raise SystemExit(f"The peer did not start: see the logs in {self._desk.directory}.")


def await_stream(desk: Desk, rank: int) -> None:
    """SST names a process by its pid plus the time, and crashes on twins. So they open in order of pid."""
    while not (desk.directory / f"stream-{rank}.sst").exists():
        time.sleep(0.01)


def die_with_parent() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


def warm_heap(nbytes: float) -> None:
    """The peer's counterpart of `Producer.reserve`: malloc keeps what is touched here."""
    np.ones(int(nbytes), np.uint8)
