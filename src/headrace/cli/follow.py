"""Follows a run in the terminal: a view that updates in place or, in a log, a line now and then."""

import math
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from rich.console import Console
from rich.live import Live

from headrace.client.client import stop
from headrace.core.messages import Ask
from headrace.launch.local import NO_KEEPER_S, LocalRun, no_keeper
from headrace.launch.supervisor import FirstFailure
from headrace.transport.keepers import ask
from headrace.watch import terminal
from headrace.watch.overview import Overview, Watcher

REFRESH_S = 0.5
LINE_EVERY_S = 3.0
WARN_EVERY_S = 30.0


def follow(
    run: LocalRun, console: Console, give_up: Callable[[], bool] = lambda: False
) -> Iterator[Overview]:
    """Shows and yields what a launched run is doing, until it has closed or `give_up` says so."""
    watcher = Watcher(run.opened)
    warn_at = time.monotonic() + NO_KEEPER_S
    with _display(console) as show:
        while not run.closed:
            if give_up():
                return
            # What is on disk may be the end of an earlier run, and the launcher restarts keepers by itself.
            if seen := watcher.look_live():
                run.heed_error(seen["error"] or "")
                show(seen)
                yield seen
                warn_at = time.monotonic() + NO_KEEPER_S
            elif error := ask(watcher.run, Ask(), REFRESH_S).error:  # no keeper can take charge
                run.heed_error(error)
            elif time.monotonic() > warn_at:
                warn_at = time.monotonic() + WARN_EVERY_S
                console.print(no_keeper(watcher.run), style="red")
            time.sleep(REFRESH_S)
    run.wait()


def follow_to_mistake(run: LocalRun, console: Console) -> tuple[str, FirstFailure] | None:
    """Follow a run to its end. If a mistake in a program ended it, say which process failed, and how."""
    mistake: tuple[str, FirstFailure] | None = None
    used, has_risen = math.inf, False  # a resumed run's count does not start at 0, and a restore lowers it

    def note(count: int) -> None:
        nonlocal used, has_risen
        used, has_risen = count, has_risen or count > used

    def has_trained() -> bool:
        if not has_risen and (status := run.status()).get("live"):
            note(status["samples"]["used"])
        return has_risen

    def give_up() -> bool:
        nonlocal mistake
        mistake = run.end_on_mistake(has_trained)
        return mistake is not None

    for seen in follow(run, console, give_up):
        note(seen["samples"]["used"])
    return mistake


def follow_debugging(run: LocalRun) -> tuple[str, FirstFailure] | None:
    """Prints nothing, as the terminal is a trainer's. Once that has exited, the run is stopped."""

    def is_over() -> bool:
        return not run._supervisor.debugged()

    with open(os.devnull, "w") as nowhere:
        for _ in follow(run, Console(file=nowhere), is_over):
            pass
    if not run.closed and run.status()["phase"] in ("running", "draining"):
        stop(run.directory, patience_s=1)
    run.wait()
    return None


def watch(watcher: Watcher, console: Console) -> None:
    """Show a run until it has closed."""
    with _display(console) as show:
        for seen in watcher.follow():
            show(seen)
    console.print(terminal.render(seen, console.width))


@contextmanager
def _display(console: Console) -> Iterator[Callable[[Overview], None]]:
    if console.is_terminal:
        with Live(console=console, auto_refresh=False, transient=True) as live:
            yield lambda seen: live.update(terminal.render(seen, console.width), refresh=True)
        return
    began = due = time.monotonic()

    def show(seen: Overview) -> None:
        nonlocal due
        if (now := time.monotonic()) >= due:
            due = now + LINE_EVERY_S
            console.print(f"{now - began:4.0f} s  {terminal.line(seen)}")

    yield show
