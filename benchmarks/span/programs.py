"""The processes of runs.py: `python -m benchmarks.span.programs ROLE PLAN`, where the plan is JSON."""

import ctypes
import json
import sys
import time
from pathlib import Path

import msgspec
import numpy as np

import headrace
from benchmarks.span.field import KIND, as_put, boxes, values
from headrace.core.settings.run import Run
from headrace.feeder.service import FeederService
from headrace.transport.host import RealHost
from headrace.transport.loop import Loop

PATIENCE_S = 120.0


class SpanPlan(msgspec.Struct):
    folder: str
    domain: tuple[int, ...]
    splits: tuple[int, ...]
    steps: int
    step_s: float
    compute_s: float = 0.0
    nodes: tuple[int, ...] = ()  # that this process plays

    def command(self, role: str) -> list[str]:
        return [sys.executable, "-m", "benchmarks.span.programs", role, msgspec.json.encode(self).decode()]

    def await_file(self, name: str) -> None:
        give_up_at = time.monotonic() + PATIENCE_S
        while not (Path(self.folder) / name).exists():
            if time.monotonic() > give_up_at:
                raise TimeoutError(f"Nobody made the file {name}.")
            time.sleep(0.05)


def trainer(plan: SpanPlan) -> None:
    """It checks every byte."""
    import torch

    model, cells = torch.nn.Linear(1, 1), [range(size) for size in plan.domain]
    training = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
    (Path(plan.folder) / "ready").touch()
    for batch in training.batches(1):
        due_at = time.monotonic() + plan.compute_s
        for samples in batch.kinds.values():
            if len(samples) and not np.array_equal(
                samples["u"][0].numpy(), values(int(samples.step[0]), cells)
            ):
                (Path(plan.folder) / "wrong").touch()
        loss = model(torch.ones(1)).square().sum()
        loss.backward()
        time.sleep(max(0.0, due_at - time.monotonic()))
        training.step(loss)


def mpi_rank(plan: SpanPlan) -> None:
    """By turns it puts its slab, and gathers all slabs for rank 0 to put. Slabs need no reordering."""
    mpi, folder = ctypes.CDLL(f"{plan.folder}/gather.so", ctypes.RTLD_GLOBAL), Path(plan.folder)
    mpi.longest.restype, held_s = ctypes.c_double, []
    mpi.begin()
    with headrace.Producer() as out:
        out.declare(KIND, domain=plan.domain, tile=plan.domain)
        out.declare("gathered", tile=plan.domain)
        box, whole = (
            boxes(plan.domain, plan.splits)[out.rank],
            np.ones(plan.domain if not out.rank else 0, "f4"),
        )
        out.reserve(4 * (whole.nbytes + values(0, box).nbytes))
        plan.await_file("ready")
        for step in range(plan.steps):
            given = as_put(step, box)
            time.sleep(plan.step_s)
            mpi.barrier()
            began = time.monotonic()
            if step % 2:
                own, every = (ctypes.c_void_p(array.ctypes.data) for array in (given["u"], whole))
                mpi.gather(own, given["u"].size, every)
                if not out.rank:
                    out.put(step, "gathered", u=whole)
            else:
                out.put(step, KIND, **given)
            spent_s = time.monotonic() - began
            time.sleep(0.1)  # MPI spins as it waits, which would slow the ranks that share a core with this
            held_s.append(mpi.longest(ctypes.c_double(spent_s)))
        if not out.rank:
            (folder / "held.json").write_text(json.dumps(held_s))
    mpi.end()


def feeders(plan: SpanPlan) -> None:
    run, loop, running = Run.open(Path(plan.folder) / "run"), Loop(), []

    def on_closed() -> None:
        running.pop()
        if not running:
            loop.stop()

    running += [
        FeederService(RealHost(run, loop), run, f"sim-{n}", "127.0.0.1", on_closed) for n in plan.nodes
    ]
    loop.after(plan.steps * plan.step_s + 3 * PATIENCE_S, loop.stop)
    loop.run()


def ranks(plan: SpanPlan) -> None:
    """One on each node."""
    every = boxes(plan.domain, plan.splits)
    opened = [headrace.Producer(Path(plan.folder) / "run", rank=n, node=f"sim-{n}") for n in plan.nodes]
    for out in opened:
        out.declare(KIND, domain=plan.domain, tile=plan.domain)
    plan.await_file("go")
    began = time.monotonic()
    for step in range(plan.steps):
        time.sleep(max(0.0, began + step * plan.step_s - time.monotonic()))
        for out in opened:
            out.put(step, KIND, **as_put(step, every[out.rank]))
    for out in opened:
        out.close()


if __name__ == "__main__":
    ROLES = {role.__name__: role for role in (trainer, mpi_rank, feeders, ranks)}
    ROLES[sys.argv[1]](msgspec.json.decode(sys.argv[2], type=SpanPlan))
