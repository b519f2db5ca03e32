"""Shows a run's status to people: once, or live while it runs."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from rich.console import Console
from rich.live import Live
from rich.table import Table
from rich.text import Text

from headrace.cli.launch import LocalRun

Status = dict[str, Any]
REFRESH_S = 0.25
LINE_EVERY_S = 3.0


def table(status: Status) -> Table:
    grid = Table.grid(padding=(0, 2))
    grid.add_column(style="bold")
    if not status:
        grid.add_row("Run", "waiting for a keeper")
        return grid
    samples = status["samples"]
    source = (
        f"keeper {status['keeper']} in charge" if status["live"] else "no keeper answered; read from disk"
    )
    grid.add_row("Run", f"{status['phase']} ({source})")
    grid.add_row("Training", _training(status))
    grid.add_row("Samples", ", ".join(f"{samples[key]:,} {key}" for key in ("offered", "used", "in_flight")))
    dropped = ", ".join(f"{count:,} {reason}" for reason, count in samples["dropped"].items() if count)
    grid.add_row("Dropped", dropped or "none")
    if status.get("skipped_steps"):
        grid.add_row("Skipped", f"{status['skipped_steps']:,} steps of a stream, summed over its bridges")
    grid.add_row("Simulation", f"blocked for at most {status['max_block_ms']:.1f} ms a step")
    if status["live"]:
        grid.add_row(
            "Processes", ", ".join(f"{status[key]} {key}" for key in ("ranks", "feeders", "trainers"))
        )
        grid.add_row("Keep rate", f"{status['keep_rate']:.0%}")
        for number, group in enumerate(status["groups"]):
            grid.add_row(f"Group {number}", Text("  ").join(map(_stager, group)))
    if status.get("error"):
        grid.add_row("Error", Text(status["error"], "red"))
    return grid


def line(status: Status) -> str:
    if not status.get("live"):
        return "waiting for a keeper"
    samples = status["samples"]
    return (
        f"{status['phase']}: {_training(status)}; {status['trainers']} trainers used {samples['used']:,} "
        f"of {samples['offered']:,}; keeping {status['keep_rate']:.0%}"
    )


def follow(run: LocalRun, console: Console) -> Iterator[Status]:
    """Shows and yields the run's status a few times a second, until it has closed."""
    ending = False
    with _display(console) as show:
        while not run.closed:
            status = run.status()
            if status.get("live") and status.get("error"):
                break
            if status.get("live"):
                ending = status["phase"] != "running"
                show(status)
            elif not ending:
                show({})  # what is on disk may be the end of an earlier run
            yield status
            time.sleep(REFRESH_S)
    run.wait()


@contextmanager
def _display(console: Console) -> Iterator[Callable[[Status], None]]:
    """A table that updates in place on a terminal; elsewhere, a line now and then."""
    if console.is_terminal:
        with Live(console=console, auto_refresh=False, transient=True) as live:
            yield lambda status: live.update(table(status), refresh=True)
        return
    began = due = time.monotonic()

    def show(status: Status) -> None:
        nonlocal due
        if (now := time.monotonic()) >= due:
            due = now + LINE_EVERY_S
            console.print(f"{now - began:4.0f} s  {line(status)}")

    yield show


def _training(status: Status) -> str:
    if status["version"] < 0:
        return "no version yet"
    loss = "" if status["loss"] is None else f", loss {status['loss']:.4g}"
    return f"version {status['version']:,} (committed {status['committed']:,}){loss}"


def _stager(stager: dict[str, Any]) -> Text:
    if stager["quiet"]:
        return Text(f"{stager['name']} (quiet)", "red")
    return Text(f"{stager['name']} ({stager['fill']:.0%} full)", "green" if stager["trainers"] else "yellow")
