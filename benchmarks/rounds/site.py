"""Starts what a benchmark of rounds needs: a run that is fed tiny samples, or a peer's processes."""

import multiprocessing
import os
import shutil
import socket
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

import headrace
from benchmarks.harness.drive import ROOT

STEP_S = 0.25
PATIENCE_S = 180.0
ENVIRONMENT = {
    "PYTHONPATH": os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")])),
    "OMP_NUM_THREADS": "1",
}


@contextmanager
def scratch(prefix: str) -> Iterator[Path]:
    """A directory that is left behind, with its logs, only after a failure."""
    (ROOT / "runs").mkdir(exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix=f"{prefix}-", dir=ROOT / "runs"))
    yield directory
    shutil.rmtree(directory)


def number_trainers(name: str, argv: list[str]) -> list[str]:
    return [*argv, name.removeprefix("trainer-")] if name.startswith("trainer-") else argv


def start_run(
    directory: Path,
    training: Sequence[str],
    trainers: int,
    samples_per_s: int,
    settings: dict[str, Any],
    tls: str = "control",
    wrap: Callable[[str, list[str]], list[str]] = number_trainers,
) -> "headrace.LocalRun":
    """Each trainer has its own stager. `training` is a module and its arguments; its index is added."""
    return headrace.LocalRun(
        directory / "run",
        simulation=[sys.executable, "-m", __name__, str(directory), str(samples_per_s)],
        training=[sys.executable, "-m", *training],
        trainers=trainers,
        stagers=trainers,
        keepers=3,
        settings={"run": {"tls": tls}, "staging": {"unseen_mb": 4, "reservoir_mb": 4}, "training": settings},
        env=ENVIRONMENT,
        wrap=wrap,
    )


def finish_run(directory: Path, run: "headrace.LocalRun") -> "headrace.Ledger":
    (directory / "finish").touch()
    headrace.stop(run.directory, patience_s=1, wait=False)
    run.wait(PATIENCE_S)
    return headrace.Ledger.open(run.directory)


def await_that(condition: Callable[[], Any], what: str, every_s: float = 0.1) -> None:
    give_up_at = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > give_up_at:
            raise SystemExit(f"Gave up waiting for {what}.")
        time.sleep(every_s)


@contextmanager
def start_peers(target: Callable[..., None], count: int, *arguments: Any) -> Iterator[list[int]]:
    """Runs `target(*arguments, index)` in each of `count` processes, and gives their pids."""
    os.environ.update(OMP_NUM_THREADS="1", TORCH_GLOO_LAZY_INIT="1", GLOO_SOCKET_IFNAME="lo")
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["torch", "torch._dynamo"])
    processes = [context.Process(target=target, args=(*arguments, i), daemon=True) for i in range(count)]
    try:
        for process in processes:
            process.start()
        yield [process.pid for process in processes]
    finally:
        for process in filter(lambda process: process.pid, processes):
            process.kill()
        for process in filter(lambda process: process.pid, processes):
            process.join()


def choose_congestion_control() -> None:
    """Give this process's TCP sockets what Headrace picks for its own, so that a peer gains by it too."""
    for entry in os.scandir("/proc/self/fd"):
        with suppress(OSError):
            if os.readlink(entry).startswith("socket:"):
                with socket.socket(fileno=os.dup(int(entry.name))) as sock:
                    if sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).startswith(b"bbr"):
                        for algorithm in b"reno", b"cubic":  # the last that is allowed
                            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)


def trickle(directory: Path, samples_per_s: int) -> None:
    samples = np.ones((max(1, round(samples_per_s * STEP_S)), 64), np.float32)
    with headrace.Producer() as out:
        step = 0
        while not (directory / "finish").exists():
            out.put(step, x=samples)
            step += 1
            time.sleep(STEP_S)


if __name__ == "__main__":
    trickle(Path(sys.argv[1]), int(sys.argv[2]))
