"""The parts that need a whole run. Its trainer checks every byte."""

import json
import math
import os
import signal
import statistics
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from msgspec.structs import replace

import headrace
from benchmarks.span.programs import PATIENCE_S, SpanPlan

GATHERED, SLABS = (288, 280, 280), (16, 1, 1)
OVERLOADED, SPLITS = (1024, 1024), (16, 16)
STEP_S, OVERLOAD = 0.4, 3
PAUSE_S, PAUSE_EVERY_S = 2.0, 10.0
FEEDER_PROCESSES = 3  # besides that of the one that pauses
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
ENV = {"PYTHONPATH": str(Path(__file__).parents[2]), "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}


def _totals(folder: Path) -> dict[str, Any]:
    ledger = headrace.Ledger.open(folder / "run")
    if (folder / "wrong").exists() or ledger.audit() or not ledger.totals()["used"]:
        raise RuntimeError(f"A field was wrong, none was used, or the audit failed: {ledger.audit()}")
    return dict(ledger.totals())


def gather(folder: Path, steps: int) -> dict[str, Any]:
    """A step is held for as long as its slowest rank is."""
    folder.mkdir()
    source = Path(__file__).with_name("gather.c")
    subprocess.run(["mpicc", "-O2", "-shared", "-fPIC", source, "-o", folder / "gather.so"], check=True)
    plan, ranks = SpanPlan(str(folder), GATHERED, SLABS, 2 * steps, step_s=1.0), math.prod(SLABS)
    with headrace.LocalRun(
        folder / "run", simulation=[*MPIRUN, "-n", str(ranks), *plan.command("mpi_rank")], ranks=ranks,
        mpi=True, training=plan.command("trainer"), env=ENV,
    ) as run:  # fmt: skip
        run.wait(2 * PATIENCE_S)
    if (used := _totals(folder)["used"]) != plan.steps:
        raise RuntimeError(f"Only {used} of {plan.steps} fields were used.")
    held_s = json.loads((folder / "held.json").read_text())
    ours_s, theirs_s = statistics.median(held_s[::2]), statistics.median(held_s[1::2])
    held_ms = {"span": round(1e3 * ours_s, 1), "gather": round(1e3 * theirs_s, 1)}
    return {"gather_ratio": round(theirs_s / ours_s, 1), "held_ms": held_ms}


def overload(folder: Path, seconds: float) -> dict[str, Any]:
    folder.mkdir()
    nodes = tuple(range(math.prod(SPLITS)))
    plan = SpanPlan(str(folder), OVERLOADED, SPLITS, round(seconds / STEP_S), STEP_S, OVERLOAD * STEP_S)
    settings = {"simulation": {"ranks": len(nodes), "ring_mb": 64}, "training": {"replay_share": 0.0}}
    with ExitStack() as stack:
        run = stack.enter_context(
            headrace.LocalRun(
                folder / "run", feeders=0, training=plan.command("trainer"), settings=settings, env=ENV
            )
        )

        def start(role: str, its_nodes: tuple[int, ...]) -> subprocess.Popen[bytes]:
            command = replace(plan, nodes=its_nodes).command(role)
            process = stack.enter_context(
                subprocess.Popen(command, env=os.environ | ENV | {"HEADRACE_START": "1"})
            )
            stack.callback(process.kill)
            return process

        def await_all(key: str) -> None:
            give_up_at = time.monotonic() + PATIENCE_S
            while headrace.status(folder / "run").get(key, 0) < len(nodes):
                if time.monotonic() > give_up_at:
                    raise TimeoutError(f"Not all {key} came.")
                time.sleep(0.2)

        pausing = start("feeders", nodes[:1])
        for first in range(FEEDER_PROCESSES):
            start("feeders", nodes[1 + first :: FEEDER_PROCESSES])
        plan.await_file("ready")
        await_all("feeders")
        simulation = start("ranks", nodes)
        await_all("ranks")
        (folder / "go").touch()
        for _ in range(int(seconds / PAUSE_EVERY_S)):
            time.sleep(PAUSE_EVERY_S - PAUSE_S)
            pausing.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S)
            pausing.send_signal(signal.SIGCONT)
        simulation.wait(PATIENCE_S)
        run.wait(2 * PATIENCE_S)
    totals = _totals(folder)
    kept = totals["offered"] - totals["dropped"].get("keep_rate", 0)
    return {"whole_share": round(totals["staged"] / kept, 3), "kept": kept, "dropped": totals["dropped"]}
