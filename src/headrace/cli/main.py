"""The `headrace` command. Each verb imports what it needs when it runs, so that roles start fast."""

import sys
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from headrace.core.errors import HeadraceError
from headrace.wire.run import Run

app = typer.Typer(
    help="Stream a running simulation into data-parallel training.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)

RunDir = Annotated[Path, Argument(metavar="RUN_DIR", help="The run directory.", show_default=False)]
Node = Annotated[str | None, Option(help="This node's name. The default is HEADRACE_NODE, or the host name.")]
Host = Annotated[
    str | None, Option(help="The address that others reach this node at, if not the obvious one.")
]
ROLES = "One role each, for separate machines"


def main() -> None:
    try:
        app(prog_name="headrace")
    except HeadraceError as error:
        print(error, file=sys.stderr)
        sys.exit(2)


@app.command(rich_help_panel=ROLES)
def keeper(
    run_dir: RunDir,
    index: Annotated[int, Option(min=0, help="Which of run.keepers this is.")] = 0,
    resume: Annotated[bool, Option("--resume", help="Open a closed run again.")] = False,
) -> None:
    """Decide versions, and keep the ledger and checkpoints."""
    from headrace.keeper.service import run_keeper

    run = Run.open(run_dir)
    if index >= (count := len(run.config.run.keepers)):
        raise HeadraceError(f"run.toml lists {count} keeper(s): give an --index from 0 to {count - 1}.")
    run_keeper(run, index, resume)


@app.command(rich_help_panel=ROLES)
def feeder(run_dir: RunDir, node: Node = None, host: Host = None) -> None:
    """Send on what this simulation node's ranks put."""
    from headrace.producer.service import run_feeder

    run_feeder(Run.open(run_dir), node, host)


@app.command(rich_help_panel=ROLES)
def stager(run_dir: RunDir, node: Node = None, host: Host = None) -> None:
    """Hold samples, and sum gradients, for this node's trainers."""
    from headrace.stager.service import run_stager

    run_stager(Run.open(run_dir), node, host)
