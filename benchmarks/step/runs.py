"""Starts the trainers of one setup, under Headrace or by themselves, and ends them again."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil

import headrace
from benchmarks.harness.drive import ROOT
from benchmarks.harness.records import Desk
from benchmarks.rounds.site import number_trainers
from benchmarks.sst.launch import die_with_parent
from benchmarks.step.board import Board
from benchmarks.step.rank import RANKS
from benchmarks.step.setup import Setup, merge_settings

PATIENCE_S = 120.0
WARM_UP_ROUNDS = 3
LEAST_FREE_SHARE = 0.08  # of the machine's memory: a run is given up before the kernel starts killing
SETTINGS = {
    "staging": {"unseen_mb": 128, "reservoir_mb": 64},
    "training": {"checkpoint_every_s": 3600},  # DDP takes no checkpoints either
}
ENVIRONMENT = {
    "PYTHONPATH": os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")])),
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
}


class RunFailed(Exception):
    pass


class Run:
    """A live run. `pids` gives its processes by name, and `exits` the exit code of any that has ended."""

    pids: Callable[[], dict[str, int]]
    exits: Callable[[], dict[str, int]]
    local: "headrace.LocalRun"  # only under Headrace
    has_means = True

    def __init__(self, setup: Setup, directory: Path) -> None:
        directory.mkdir(parents=True)
        (directory / "setup.json").write_bytes(msgspec.json.encode(setup))
        self.setup, self.directory, self.board = setup, directory, Board(directory)

    def wait_until(self, condition: Callable[[], Any], what: str, every_s: float = 0.05) -> None:
        give_up_at = time.monotonic() + PATIENCE_S
        while not condition():
            memory = psutil.virtual_memory()
            if memory.available < LEAST_FREE_SHARE * memory.total:
                raise RunFailed(f"the machine ran short of memory while waiting for {what}")
            if exits := self.exits():
                raise RunFailed(f"processes exited while waiting for {what}: {exits}")
            if time.monotonic() > give_up_at:
                raise RunFailed(f"gave up waiting for {what}")
            time.sleep(every_s)

    def wait_for_version(self, version: int) -> None:
        """Until some trainer has it. The patience is for each version, so a long series is no failure."""
        while (newest := self.board.newest()) < version:
            self.wait_until(lambda newest=newest: self.board.newest() > newest, f"version {newest + 1}")

    def wait_for_everybody(self, trainers: int) -> None:
        """Until that many trainers have been in one version, and a few more versions have followed."""
        self.wait_until(
            lambda: np.bincount(self.board.applied()["version"]).max(initial=0) >= trainers,
            f"a version with all {trainers} trainers",
        )
        self.wait_for_version(self.board.newest() + WARM_UP_ROUNDS - 1)


def trainer_command(directory: Path, system: str) -> list[str]:
    return [sys.executable, "-m", "benchmarks.step.trainer", str(directory), system]


@contextmanager
def start_headrace(setup: Setup, directory: Path) -> Iterator[Run]:
    run = Run(setup, directory)
    run.local = local = headrace.LocalRun(
        directory / "run",
        simulation=[sys.executable, "-m", "benchmarks.step.rank", str(directory)],
        ranks=RANKS,
        feeders=2,
        training=trainer_command(directory, "headrace"),
        trainers=setup.trainers,
        stagers=setup.stagers,
        keepers=3,
        settings=merge_settings(SETTINGS, setup.settings),
        env=ENVIRONMENT,
        wrap=number_trainers,
    )
    run.pids, run.exits = local.pids, local.exit_codes

    def joined() -> bool:
        status = local.status()
        return status.get("trainers") == setup.trainers and status["version"] >= 0

    with _cores_for(setup), local:
        try:
            run.wait_until(joined, "the trainers to join", 0.25)
            Desk(directory).announce(time.monotonic())
            run.wait_for_everybody(setup.trainers)
            yield run
        finally:
            # A trainer that is asked to end waits for a checkpoint, which nothing here needs.
            for name, pid in local.pids().items():
                if name.startswith("trainer-"):
                    local.hold(name)
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)


@contextmanager
def start_without_headrace(setup: Setup, directory: Path, system: str) -> Iterator[Run]:
    """`system` is one of trainer.py's."""
    run, processes = Run(setup, directory), {}
    run.has_means = system != "plain"
    run.pids = lambda: {name: process.pid for name, process in processes.items()}
    run.exits = lambda: {name: p.returncode for name, p in processes.items() if p.poll() is not None}
    with _cores_for(setup), ExitStack() as stack:
        for index in range(setup.trainers):
            with open(directory / f"trainer-{index}.log", "wb") as log:
                processes[f"trainer-{index}"] = process = subprocess.Popen(
                    [*trainer_command(directory, system), str(index)],
                    env=os.environ | ENVIRONMENT,
                    stdout=log,
                    stderr=log,
                    preexec_fn=die_with_parent,
                )
            stack.callback(process.wait)
        for process in processes.values():
            stack.callback(process.kill)
        run.wait_for_everybody(setup.trainers)
        yield run


@contextmanager
def _cores_for(setup: Setup) -> Iterator[None]:
    """With real products, all that is started meanwhile shares as many cores as there are trainers."""
    allowed = os.sched_getaffinity(0)
    if setup.real_rows:
        os.sched_setaffinity(0, sorted(allowed)[-setup.trainers :])
    try:
        yield
    finally:
        os.sched_setaffinity(0, allowed)
