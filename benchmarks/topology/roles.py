"""The processes of the topology benchmark, and the prepared parents that they are forked from.

A fresh interpreter with PyTorch costs seconds and 132 MiB; a fork of one that has taken an optimizer step
costs 12 MiB. So this module runs as a *nursery*: it reads a name a line, forks that process, and answers
with its pid. An empty line asks which children have ended.

Names are keeper-N, stager-N, trainer-N, and feeders-A:B or ranks-A:B for a process that holds several.
"""

import ctypes
import gc
import json
import os
import random
import resource
import signal
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.harness.rank import Stopwatch
from benchmarks.harness.records import (
    Delivery,
    Desk,
    Moved,
    Problem,
    Put,
    Ready,
    Stepped,
    Weights,
    sleep_until,
)
from benchmarks.harness.samples import Source, Verifier, make_keys
from headrace import Producer
from headrace.core.settings.run import Run
from headrace.feeder.service import FeederService
from headrace.keeper.service import run_keeper
from headrace.stager.service import serve
from headrace.transport.host import RealHost
from headrace.transport.logs import start_logging
from headrace.transport.loop import Loop

MAX_FILES = 256  # ulimit -n of a process that plays one role
MAX_SHARED_FILES = 8192
EXPELLED = 75  # a stager's exit code; the service would start a new image of itself instead
DRAINING_BATCH = 4096  # once nothing is being measured any more
PR_SET_PDEATHSIG = 1


def members(name: str) -> range:
    first, _, last = name.partition("-")[2].partition(":")
    return range(int(first), int(last or int(first) + 1))


def owners_path(desk: Desk, name: str) -> Path:
    """A table of the feeder that last watched each of a process's descriptors, counting from 1."""
    return desk.directory / f"{name}.owners"


class SignedLoop:
    """One feeder's use of a shared loop. Every socket is watched from its birth, which tells whose it is."""

    def __init__(self, loop: Loop, owners: Any, feeder: int) -> None:
        self._loop, self._owners, self._feeder = loop, owners, feeder

    def watch(self, fd: int, action: Callable[[], None]) -> None:
        self._owners[fd] = self._feeder
        self._loop.watch(fd, action)

    def watch_writable(self, fd: int, action: Callable[[], None]) -> None:
        self._owners[fd] = self._feeder
        self._loop.watch_writable(fd, action)

    def __getattr__(self, name: str) -> Any:
        setattr(self, name, method := getattr(self._loop, name))
        return method


def keeper(desk: Desk, name: str) -> int:
    run_keeper(Run.open(desk.run), members(name)[0], resume=None)
    return 0


def stager(desk: Desk, name: str) -> int:
    start_logging("stager", name)
    return EXPELLED if serve(Run.open(desk.run), name, "127.0.0.1") else 0


def feeders(desk: Desk, name: str) -> int:
    start_logging("feeder", name)
    run, loop, running = Run.open(desk.run), Loop(), []
    owners = memoryview(np.memmap(owners_path(desk, name), np.uint8, "r+"))

    def on_closed() -> None:
        running.pop()
        if not running:
            loop.stop()

    for place, number in enumerate(members(name), start=1):
        host = RealHost(run, SignedLoop(loop, owners, place))
        running.append(FeederService(host, run, f"feeder-{number}", "127.0.0.1", on_closed))
    loop.run()
    return 0


def ranks(desk: Desk, name: str) -> int:
    """One rank for each feeder. All put at the same moments, as a simulation's do."""
    workload, opened = desk.workload(), []
    source, kind = Source(workload, 0), workload.kinds[0].name
    for rank in members(name):
        notebook = desk.notebook(f"rank-{rank}")
        stopwatch = Stopwatch(notebook)
        with stopwatch.timing(-1):
            out = Producer(desk.run, rank=rank, node=f"feeder-{rank}")
        out.reserve(0)
        notebook.write(Ready(out.incarnation))
        opened.append((out, notebook, stopwatch))
    opens_at = desk.await_announcement()
    for step in range(workload.steps):
        counts = workload.counts(step)[:, 0].tolist()
        sleep_until(opens_at + step * workload.simulation.step_s)
        for out, notebook, stopwatch in opened:
            with source.put(step, 0, counts[out.rank], out.rank) as arrays, stopwatch.timing(step):
                receipt = out.put(step, kind=kind, **arrays)
            notebook.write(
                Put(step, 0, receipt.offered, make_keys(out.rank, step, 0, receipt.indices()).tobytes())
            )
    sleep_until(opens_at + workload.seconds)
    for out, _, stopwatch in opened:
        with stopwatch.timing(workload.steps):
            out.close()
    return 0


def trainer(desk: Desk, name: str) -> int:
    """Any batch takes the whole compute time, counted from when its arrays are in hand."""
    from benchmarks.harness.model import Learner, digest
    from benchmarks.harness.trainer import unpack
    from headrace import Trainer

    workload, notebook = desk.workload(), desk.notebook(name)
    training, verifier = workload.training, Verifier(workload)
    learner, compute_s = Learner(training.parameters, workload.seed, name), training.compute_ms / 1000
    replica = Trainer(
        learner.model,
        learner.optimizer,
        on_version=lambda version, how: notebook.write(Moved(version, how, time.monotonic())),
        run=desk.run,
        node=f"stager-{members(name)[0]}",
        name=name,
    )
    notebook.write(Ready(replica.id))
    field, number, asked, closes_at = workload.kinds[0].fields[0].name, 0, time.monotonic(), 0.0
    for size in (training.batch, DRAINING_BATCH):
        for batch in replica.batches(size):
            batch[field]
            number, served = number + 1, time.monotonic()
            # The checks belong to nobody's round, so they keep off the cores while those are wanted.
            sleep_until(served + compute_s * random.uniform(0.25, 0.7))
            cpu_before_s = time.thread_time()
            (part,) = unpack(batch, workload)
            columns = (part.keys.tobytes(), part.incarnations.tobytes(), part.fresh.tobytes())
            notebook.write(Delivery(number, len(batch), *columns))
            for text in verifier.problems(part.kind, part.keys, part.fields):
                notebook.write(Problem(text))
            notebook.write(Weights(replica.version, digest(learner.model.state_dict()), learner.updates))
            loss = learner.backward()
            closes_at = closes_at or desk.await_announcement() + workload.seconds
            cpu_s = time.thread_time() - cpu_before_s
            sleep_until(served + compute_s)
            offered = time.monotonic()
            outcome = replica.step(loss)
            ended = time.monotonic()
            notebook.write(
                Stepped(number, outcome.status, outcome.version, cpu_s, asked, served, offered, ended)
            )
            asked = ended
            if size != DRAINING_BATCH and ended > closes_at:
                break
    notebook.write(Weights(replica.version, digest(learner.model.state_dict()), learner.updates))
    replica.close()
    return 0


ROLES = {role.__name__: role for role in (keeper, stager, feeders, ranks, trainer)}


def warm_up_pytorch(desk: Desk) -> None:
    import torch

    import benchmarks.harness.trainer  # noqa: F401
    from benchmarks.harness.model import Learner
    from headrace import Trainer

    torch.set_num_threads(1)
    learner = Learner(desk.workload().training.parameters, 0, "")
    Trainer(learner.model, learner.optimizer, run=desk.run).close()
    learner.backward()
    learner.optimizer.step()


def die_with_parent() -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)


def _live(desk: Desk, name: str) -> None:
    code = 1
    try:
        die_with_parent()
        log = os.open(desk.directory / "logs" / f"{name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        for stream in (0, 1, 2):
            os.dup2(log, stream)
        os.close(log)
        limit = MAX_FILES if len(members(name)) == 1 else MAX_SHARED_FILES
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        code = ROLES[name.partition("-")[0]](desk, name)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(code)


def nurse(desk: Desk, with_pytorch: bool) -> None:
    die_with_parent()
    if with_pytorch:
        warm_up_pytorch(desk)
    gc.collect()
    gc.freeze()
    children: dict[int, str] = {}
    for line in sys.stdin:
        if name := line.strip():
            if not (pid := os.fork()):
                _live(desk, name)
            children[pid] = name
            print(pid, flush=True)
            continue
        ended = {}
        while children and (status := os.waitpid(-1, os.WNOHANG))[0]:
            ended[children.pop(status[0])] = os.waitstatus_to_exitcode(status[1])
        print(json.dumps(ended), flush=True)


if __name__ == "__main__":
    nurse(Desk(Path(sys.argv[1])), sys.argv[2] == "trainers")
