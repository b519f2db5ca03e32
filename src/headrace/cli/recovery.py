"""The verbs for a training that has gone wrong: their options, and what they tell the user."""

import json
import signal
import time
from typing import Annotated

from typer import Option

import headrace
from headrace.cli.tables import AtHand, Close, RunDir
from headrace.core.settings.run import Run


def checkpoints(
    run_dir: RunDir,
    as_json: Annotated[bool, Option("--json", help="Print a list that a program can read.")] = False,
    close: Close = None,
    at_hand: AtHand = False,
) -> None:
    """List the checkpoints that the run keeps, with their losses."""
    from rich.console import Console
    from rich.table import Column, Table

    from headrace.core.stored.checkpoints import describe_checkpoints
    from headrace.ledger.source import Source

    run = Run.open(run_dir)
    rows = describe_checkpoints(Source.with_records(run, at_hand, close).pointer, run.config.training.best_by)
    if as_json or not rows:
        return print(json.dumps(rows) if as_json else "The run has no checkpoint yet.")
    names = sorted({name for row in rows for name in row["scores"]})
    headings = "Version", "Saved", "MB", "Loss", "Held-out loss", *names
    columns = (Column(name, justify="right") for name in headings)
    table = Table(*columns, "", box=None, pad_edge=False)
    for row in rows:
        values = row["loss"], row["held_out_loss"], *map(row["scores"].get, names)
        losses = ("-" if value is None else f"{value:.4g}" for value in values)
        notes = [key for key in ("best", "untrained", "undone", "damaged") if row[key]] + ["latest"] * (
            row is rows[-1]
        )
        saved = time.strftime("%b %d %H:%M:%S", time.localtime(row["time"]))
        table.add_row(str(row["version"]), saved, f"{row['nbytes'] / 1e6:,.1f}", *losses, ", ".join(notes))
    Console(highlight=False, markup=False, emoji=False).print(table)


def retrain(
    run_dir: RunDir,
    training: Annotated[
        str | None, Option(metavar="CMD", help="The new trainers' command. The default is the present one.")
    ] = None,
    source: Annotated[
        str,
        Option("--from", metavar="VERSION|best|FILE|scratch", help="The state that they begin from."),
    ] = "latest",
) -> None:
    """Replace the trainers, while the simulation and the buffers go on."""
    for number in signal.SIGTERM, signal.SIGHUP:  # they call it off, as Ctrl-C does
        if signal.getsignal(number) is not signal.SIG_IGN:
            signal.signal(number, signal.default_int_handler)
    version = headrace.retrain(run_dir, training=training, source=source)
    print(f"The new training has taken over at version {version}, which is committed.")
