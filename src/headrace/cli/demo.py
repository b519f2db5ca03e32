"""`headrace demo`: runs the turbulence example under overload, injects two faults, and shows the result."""

import os
import shutil
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from importlib.util import find_spec
from itertools import pairwise
from pathlib import Path

from rich.console import Console
from rich.table import Table

import headrace
from headrace.cli import report
from headrace.cli.follow import follow
from headrace.client.exits import EXITS_FILE, STOP_FILE
from headrace.client.training_order import ORDERS_DIRECTORY
from headrace.core.errors import HeadraceError
from headrace.core.stored.eras import describe_scored
from headrace.examples.turbulence.plasma import SAMPLES_PER_STEP
from headrace.launch.children import THREAD_VARIABLES
from headrace.launch.local import LocalRun
from headrace.launch.rundir import claim_directory
from headrace.launch.starts import SIMULATION_LOCK, STARTS_FILE

RANKS, FEEDERS, TRAINERS, GROUP_SIZE = 4, 2, 6, 2
BATCH, REPLAY_SHARE, ROUND_MS = 128, 0.5, 40
OVERLOAD, HELD_OUT_SHARE = 3, 0.05
STEP_MS = ROUND_MS * SAMPLES_PER_STEP / (OVERLOAD * TRAINERS * BATCH * (1 - REPLAY_SHARE))
PAUSE_S = 2.0
SEED = 0
MARK = ".demo"  # shows that a demo ran in a directory, and by its time when that ended
PICTURE = "prediction.png"
OWN: tuple[str, ...] = ("run.toml", "secret", "keeper-0", "reached-0.json", "logs", "begun", "simulating")
OWN += ("carry-over", EXITS_FILE, STARTS_FILE, SIMULATION_LOCK, STOP_FILE, ORDERS_DIRECTORY, PICTURE)


def demo(directory: Path, seconds: float, console: Console) -> bool:
    """Run the demo, and return whether it succeeded and the promises held."""
    if not all(map(find_spec, ("torch", "safetensors", "matplotlib"))):
        raise HeadraceError("The demo needs PyTorch and Matplotlib: run `pip install 'headrace[demo]'`.")
    _clear(directory)
    try:
        return _run(directory, seconds, console)
    finally:
        with suppress(OSError):
            (directory / MARK).touch()


def _run(directory: Path, seconds: float, console: Console) -> bool:
    steps = round(seconds * 1e3 / STEP_MS)
    console.print(
        f"{RANKS} ranks offer {steps * SAMPLES_PER_STEP:,} samples in {seconds:.0f} s, {OVERLOAD} "
        f"times what {TRAINERS} trainers in {TRAINERS // GROUP_SIZE} groups can take. Logs: {directory}/logs",
        style="bold",
    )
    with LocalRun(
        directory,
        simulation=_example("simulate", steps=steps, step_ms=STEP_MS, wait_for_trainers=TRAINERS),
        ranks=RANKS,
        feeders=FEEDERS,
        training=_example("train", batch=BATCH, round_ms=ROUND_MS, rounds=round(seconds * 1e3 / ROUND_MS)),
        trainers=TRAINERS,
        stagers=TRAINERS,
        settings={
            "staging": {"group_size": GROUP_SIZE, "unseen_mb": 1, "reservoir_mb": 16},
            "training": {
                "replay_share": REPLAY_SHARE,
                "checkpoint_every_s": 5,
                "held_out_share": HELD_OUT_SHARE,
            },
        },
        env=dict.fromkeys(THREAD_VARIABLES, "1"),  # the tensors are tiny
    ) as run:
        _watch_and_meddle(run, steps * SAMPLES_PER_STEP, console)
    console.rule("Audit")
    ledger = headrace.Ledger.open(directory)
    held = report.audit(ledger, console)
    if not (seen := headrace.overview(directory))["succeeded"]:
        console.print(seen["verdict"]["sentence"], style="bold red")
        return False
    console.rule("Result")
    _show_result(ledger, directory, console)
    return held


def _watch_and_meddle(run: LocalRun, samples: int, console: Console) -> None:
    def send(name: str, number: signal.Signals) -> None:
        if pid := run.pid(name):
            os.kill(pid, number)

    def pause() -> None:
        console.print(f"Pausing trainer-1 for {PAUSE_S:.0f} s: rounds close without it.", style="yellow")
        send("trainer-1", signal.SIGSTOP)
        waking = threading.Timer(PAUSE_S, send, ("trainer-1", signal.SIGCONT))
        waking.daemon = True
        waking.start()

    def kill() -> None:
        console.print("Killing stager-4: the ledger will name what it held.", style="yellow")
        send("stager-4", signal.SIGKILL)

    faults: list[tuple[float, Callable[[], None]]] = [(0.25, pause), (0.5, kill)]
    for status in follow(run, console):
        if faults and status["samples"]["offered"] >= faults[0][0] * samples:
            faults.pop(0)[1]()


def _show_result(ledger: "headrace.Ledger", directory: Path, console: Console) -> None:
    import torch

    from headrace.examples.turbulence import evaluate, surrogate

    torch.set_num_threads(1)
    totals, times = ledger.totals(), [version.time for version in ledger.versions()]
    # The first gap is the wait for the simulation to begin.
    gap_ms = 1e3 * max((later - earlier for earlier, later in pairwise(times[1:])), default=0)
    console.print(
        f"Overload: {totals['offered'] / max(1, totals['used']):.2f} samples offered for each one used.\n"
        f"Longest block of the simulation: {headrace.status(directory)['max_block_ms']:.1f} ms in a step.\n"
        f"Longest gap between versions: {gap_ms:.0f} ms."
    )
    if scores := ledger.held_out_losses():
        first, last = scores[0], scores[-1]
        console.print(
            f"Held-out loss during the run: {first.loss:.4f} at version {first.version}, "
            f"{last.loss:.4f} at version {last.version}, on {describe_scored(last.samples, last.steps)}."
        )
    model, _, _ = surrogate.build(SEED, rounds=1)
    untrained = evaluate.score(model, SEED)
    model.load_state_dict(ledger.state_dict())
    trained = evaluate.score(model, SEED)
    table = Table("Loss on new data", *evaluate.REGIONS, "temperature", box=None, pad_edge=False)
    for name, result in {"untrained": untrained, "trained": trained}.items():
        table.add_row(name, *(f"{loss:.4f}" for loss in [*result.by_region.values(), result.temperature]))
    console.print(table)
    evaluate.draw(model, SEED, directory / PICTURE)
    console.print(f"Truth against prediction: {directory / PICTURE}", style="bold")


def _example(program: str, **options: float) -> list[str]:
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
    return [sys.executable, "-P", "-m", f"headrace.examples.turbulence.{program}", f"--seed={SEED}", *flags]


def _clear(directory: Path) -> None:
    """Removes an earlier demo's files, unless somebody has worked in them since, and leaves all others."""
    mark = directory / MARK
    if not mark.is_file() and directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise HeadraceError(f"{directory} holds something other than a demo: move it, or name another path.")
    with claim_directory(directory):
        own = [directory / name for name in OWN if os.path.lexists(directory / name)]
        for path in (path for top in own for path in (top, *top.rglob("*"))):
            if path.lstat().st_mtime_ns > mark.stat().st_mtime_ns:
                raise HeadraceError(
                    f"{path} has changed since a demo last ended there: remove {directory} if it holds "
                    "nothing of yours, or name another path."
                )
        for path in own:
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()
        mark.write_text("`headrace demo` replaces its own files here each time that it runs.\n")
