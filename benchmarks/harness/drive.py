"""Runs a workload from start to end.

The *window* opens when every process has set itself up and every trainer has joined. The ranks put their
first step at that moment, so nothing can be buffered ahead of it. When it closes, the ranks finish, and the
run drains and commits in its own time.
"""

import argparse
import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path

import headrace
from benchmarks.harness.evidence import Evidence, gather_claims, gather_ranks, gather_trainers
from benchmarks.harness.faults import Saboteur, Strike
from benchmarks.harness.onlooker import looking_on
from benchmarks.harness.rank import LINGER_S
from benchmarks.harness.records import Desk, Ready, sleep_until
from benchmarks.harness.tracing import start_trace
from benchmarks.harness.watcher import Watcher
from benchmarks.harness.workload import Workload

ROOT = Path(__file__).parents[2]
START_PATIENCE_S = END_PATIENCE_S = 180.0
NOTICE_S = 1.0  # for every rank to hear when the window opens
RANK, TRAINER = ["benchmarks.harness.rank"], ["benchmarks.harness.trainer"]
LAYERED_TRAINER = ["benchmarks.harness.layered_trainer"]


class Setting:
    """Where a run's processes are, and what befalls them. This one is the machine itself."""

    trainer: list[str] | None = None  # a module to run in place of the harness's own trainer

    def place(self, name: str, argv: list[str]) -> list[str]:
        return argv

    def play(self, workload: Workload, run: "headrace.LocalRun", opens_at: float) -> list[Strike]:
        """Returns when the window has closed and every fault has been undone."""
        saboteur = Saboteur(workload, run)
        saboteur.play(opens_at)
        return saboteur.strikes


def run_workload(
    workload: Workload,
    directory: Path,
    watched: bool = False,
    drain_s: float | None = None,
    trace_to: Path | None = None,
    setting: Setting | None = None,
) -> Evidence:
    """With `drain_s`, training is stopped that long after the ranks have finished, at the latest."""
    desk = Desk(directory.resolve())
    desk.set_up(workload)
    error, setting = "", setting or Setting()
    trainer = setting.trainer or (LAYERED_TRAINER if workload.training.layers else TRAINER)
    with local_run(workload, desk, RANK, trainer, setting.place) as run, Watcher(run.pids) as watcher:
        await_start(workload, desk, run)
        with looking_on(desk.run) if watched else nullcontext([]) as verdicts:
            opens_at = time.monotonic() + NOTICE_S
            desk.announce(opens_at)
            if trace_to:
                delay_s = NOTICE_S + workload.seconds / 3
                threading.Timer(delay_s, lambda: start_trace(desk.run, trace_to).wait()).start()
            strikes = setting.play(workload, run, opens_at)
        pss_bytes = watcher.pss_bytes()
        try:
            if drain_s is not None:
                sleep_until(opens_at + workload.seconds + LINGER_S)
                headrace.stop(desk.run, patience_s=drain_s, wait=False)
            run.wait(END_PATIENCE_S)
        except headrace.HeadraceError as trouble:
            error = str(trouble)
    notebooks = desk.notebooks()
    return Evidence(
        workload=workload,
        opens_at=opens_at,
        error=error,
        ranks=gather_ranks(notebooks),
        trainers=gather_trainers(notebooks),
        strikes=strikes,
        sweeps=watcher.sweeps,
        pss_bytes=pss_bytes,
        starts={name: len(pids) for name, pids in watcher.lives.items()},
        claims=gather_claims(headrace.Ledger.open(desk.run), workload),
        verdicts=verdicts,
    )


def local_run(
    workload: Workload,
    desk: Desk,
    rank: list[str],
    trainer: list[str],
    place: Callable[[str, list[str]], list[str]] = lambda name, argv: argv,
) -> "headrace.LocalRun":
    """`rank` and `trainer` are each a module and its first arguments. The directory and a name follow.

    `place` may change each process's command, to put it in a namespace.
    """

    def command(module: list[str]) -> list[str]:
        return [sys.executable, "-m", *module, str(desk.directory)]

    return headrace.LocalRun(
        desk.run,
        simulation=command(rank),
        ranks=workload.simulation.ranks,
        feeders=workload.simulation.feeders,
        training=command(trainer),
        trainers=workload.training.trainers,
        stagers=workload.training.stagers,
        keepers=workload.keepers,
        settings=workload.run_settings(),
        env={
            "PYTHONPATH": os.pathsep.join(filter(None, [str(ROOT), os.environ.get("PYTHONPATH")])),
            "OMP_NUM_THREADS": "1",
            "OPENBLAS_NUM_THREADS": "1",
        },
        wrap=lambda name, argv: place(
            name, [*argv, name] if name.startswith(("rank-", "trainer-")) else argv
        ),
    )


def await_start(workload: Workload, desk: Desk, run: "headrace.LocalRun") -> None:
    simulation, training = workload.simulation, workload.training
    deadline = time.monotonic() + START_PATIENCE_S
    while time.monotonic() < deadline and not run.closed:
        time.sleep(0.25)
        ready = {name for name, records in desk.notebooks() if any(isinstance(r, Ready) for r in records)}
        if len(ready) == simulation.ranks + training.trainers:
            # The run's own word is good enough here: no sample exists yet, so a delay gains it nothing.
            status = run.status()
            joined = (status.get("trainers"), status.get("feeders"))
            if joined == (training.trainers, simulation.feeders) and status["version"] >= 0:
                return
    raise SystemExit(f"The run did not start: see {desk.run / 'logs'}.")


def add_directory_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--keep", action="store_true", help="keep the runs' directory even if all is well")
    parser.add_argument("--under", type=Path, default=ROOT / "runs", metavar="DIR", help="where to put it")


def new_directory(name: str, under: Path = ROOT / "runs") -> Path:
    """Make a fresh directory for one benchmark's runs, and say where it is."""
    under.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=under)).resolve()
    print(f"Running in {directory}", flush=True)
    return directory
