"""A trainer that is a team: one process for each teammate, under a parent that ends as they do.

The captain writes the life's record, of what all have seen. Each teammate's gradient has another size, so the
team's is just its column only if Headrace weights them by their rows.
"""

import contextlib
import ctypes
import mmap
import os
import random
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
import torch
import torch.distributed as dist
from torch.distributed.fsdp import fully_shard

import headrace
from check.clients.trainer import Training
from check.records import Recorder
from headrace.transport.gate import guard_pytorch

PR_SET_PDEATHSIG = 1
SIGNALS = (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP)
LOOK_EVERY_S, ENDS_WITHIN_S = 0.02, 30
EVERYONES_NEWS = ("wrong", "raised", "stood still")


def from_all(value: Any) -> list[Any]:
    dist.all_gather_object(values := [None] * dist.get_world_size(), value)
    return values


class Teammate(Training):
    def __init__(self, job: dict[str, Any]) -> None:
        self.mesh, self.number = headrace.team_mesh(device="cpu"), dist.get_rank()
        super().__init__(job)
        self.heard: list[int] = []  # by this one. They become `signals` for all at once.
        for number in SIGNALS:
            signal.signal(number, lambda number, _: self.heard.append(number))
        self.rows: list[int] = []  # of each teammate, in the last batch that was listed
        if self.number:
            record: Any = self.record
            self.record = lambda name, **fields: name in EVERYONES_NEWS and record(name, **fields)  # type: ignore[assignment]

    def build(self) -> Any:
        return fully_shard(super().build(), mesh=self.mesh) if self.mix["sharded"] else super().build()

    def own_columns(self) -> Iterator[int]:
        columns = super().own_columns()
        while True:
            yield from_all(None if self.number else next(columns))[0]

    def listed(self, batch: Any) -> list[list[Any]]:
        """One that has no rows is given all of the first one's."""
        found: list[list[Any]] = []
        self.rows = []
        for rows in from_all(super().listed(batch)):
            rows = [] if self.rows and rows == found[: self.rows[0]] else rows
            found += rows
            self.rows.append(len(rows))
        return found

    def backward(self, seconds: float) -> torch.Tensor:
        loss = self.model(self.column, seconds, lambda: self.orders.reached("backward"))
        mean_size = sum(size * rows for size, rows in enumerate(self.rows, 1)) / sum(self.rows)
        self.trainer.backward(loss * (self.number + 1) / mean_size)
        return torch.as_tensor(loss).detach()

    def confer(self) -> None:
        """Between two steps. All obey what any has been told, and draw the same numbers."""
        heard = [self.heard.pop() for _ in range(len(self.heard))]
        news = from_all((heard, {} if self.number else self.orders.take(), random.random()))
        self.signals += {number for numbers, _, _ in news for number in numbers}
        _, order, seed = news[0]
        random.seed(seed)
        if order:
            self.obey(order)

    def live(self) -> None:
        self.confer()
        for batch in self.trainer.batches(-(-self.job["batch"] // self.mix["team"])):
            self.record("took", samples=[row[:5] for row in self.listed(batch) if row[5]])
            if (loss := self.compute(batch)) is None:
                self.trainer.skip()
            else:
                self.step(self.trainer.step, loss)
            self.confer()
            if signal.SIGTERM in self.signals:
                break
        else:
            self.record("drained", v=self.trainer.version)
        self.trainer.close()
        self.record("closed")


def _teammate(job: dict[str, Any], number: int, meeting: str, has_begun: mmap.mmap) -> None:
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    guard_pytorch()  # as `headrace guard` would have, had this process not been forked
    torch.seed()
    dist.init_process_group("gloo", f"file://{meeting}", world_size=job["mix"]["team"], rank=number)
    mate = Teammate(job)
    try:
        parts = mate.model, mate.optimizer, mate.scheduler
        mate.adopt(headrace.Trainer(*parts, mesh=mate.mesh, **mate.options()))
        has_begun[number] = 1
        mate.live()
    except Exception as error:
        mate.record("raised", what=repr(error), ours=isinstance(error, headrace.HeadraceError))
        raise


def _await_team(pids: list[int], has_begun: mmap.mmap, record: Recorder) -> int:
    """The first failure's code. A launcher would kill the others then, but here they must end unaided."""
    code, waited_s = 0, 0.0
    while pids and waited_s < ENDS_WITHIN_S and (all(has_begun[:]) or not code):
        time.sleep(LOOK_EVERY_S)
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid:
            pids.remove(pid)
            code = code or os.waitstatus_to_exitcode(status)
        elif code and all(psutil.Process(each).status() != psutil.STATUS_STOPPED for each in pids):
            waited_s += LOOK_EVERY_S
    if code and (waited_s >= ENDS_WITHIN_S or not pids):
        record("wrong" if pids else "kept", promise="T15", what="a trainer outlived its teammate by 30 s")
    return code


def run(job: dict[str, Any]) -> None:
    pids: list[int] = []
    parent, has_begun = os.getpid(), mmap.mmap(-1, size := job["mix"]["team"])
    for number in range(size):
        if not (pid := os.fork()):
            ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
            meeting = f"{job['root']}/orders/meeting.{job['life']}"
            return _teammate(job, number, meeting, has_begun) if os.getppid() == parent else None
        pids.append(pid)
    for each in SIGNALS:
        signal.signal(each, signal.SIG_IGN)
    if (code := _await_team(pids, has_begun, Recorder(Path(job["root"], "records", job["life"])))) < 0:
        with contextlib.suppress(OSError):
            signal.signal(-code, signal.SIG_DFL)
        os.kill(parent, -code)
    sys.exit(code)
