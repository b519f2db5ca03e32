"""`headrace ledger export` and `headrace ledger fate`: their options, and what they tell the user."""

import gc
import signal
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

import headrace
from headrace.cli.signals import exit_on
from headrace.core.settings.run import Run

app = typer.Typer(help="Work with the run's ledger.", no_args_is_help=True)

RunDir = Annotated[Path, Argument(metavar="RUN_DIR", help="The run directory.", show_default=False)]
# It rescues what one surviving disk has, which is no gain that could be measured. It is off because the
# answer may be an old one: use it if the other keepers' directories are gone. See
# journal/bugs/bug-304-old-copy-passed-off.md.
AtHand = Annotated[
    bool,
    Option("--at-hand", help="Read the keepers' directories that are here, though others may have more."),
]
Close = Annotated[
    int | None,
    Option(min=0, metavar="N", help="Read the run as it was at this close, whatever may have come since."),
]


@app.command()
def export(
    run_dir: RunDir,
    output: Annotated[
        Path | None, Option("--output", "-o", metavar="DIR", help="RUN_DIR/tables by default.")
    ] = None,
    steps: Annotated[str | None, Option(help='Only these, such as "7", "0-63,100" or "500-".')] = None,
    ranks: Annotated[str | None, Option(help="Only these, written likewise.")] = None,
    versions: Annotated[str | None, Option(help="Only these, and the samples that they used.")] = None,
    spans_only: Annotated[
        bool, Option("--spans-only", help="Leave out the table with a row for each sample.")
    ] = False,
    close: Close = None,
    at_hand: AtHand = False,
) -> None:
    """Write every sample's fate, and every version, as Parquet for pandas or DuckDB."""
    from headrace.ledger.export import exporter
    from headrace.ledger.export.exporter import Selection
    from headrace.ledger.facts import collect_garbage_rarely

    collect_garbage_rarely()
    exit_on(signal.SIGTERM, signal.SIGHUP)
    output = output or run_dir / "tables"
    selection = Selection.parse(steps, ranks, versions)
    exported = exporter.export(Run.open(run_dir), output, selection, spans_only, at_hand, close)
    for table, rows in exported.rows.items():
        print(f"{rows:>15,} rows in {output / table}.parquet")
    for caveat in exported.caveats:
        print(caveat)
    if not exported.closed and not exported.crashed:
        print("The run has not closed, so fates can still change.")
    if exported.flaws:
        print(f"{exported.flaws:,} record(s) made no sense: `headrace audit {run_dir}` says which.")


@app.command()
def fate(
    run_dir: RunDir,
    sample: Annotated[str, Argument(metavar="RANK:STEP:INDEX", help="Such as 3:120:7.", show_default=False)],
    kind: Annotated[str | None, Option(help="The sample's kind; by default, each that has it.")] = None,
    close: Close = None,
    at_hand: AtHand = False,
) -> None:
    """Tell one sample's fate. Unlike an audit, this takes no longer for a long run than for a short one."""
    from rich.console import Console

    from headrace.cli import report
    from headrace.ledger.facts import collect_garbage_rarely
    from headrace.ledger.source import Source

    collect_garbage_rarely()
    console = Console(highlight=False, markup=False, emoji=False, soft_wrap=True)
    read = partial(headrace.Ledger.of, only_rank=report.parse_sample(sample)[0])
    ledger = Source.with_records(Run.open(run_dir), at_hand, close).follow(read)
    report.tell_caveats(ledger, console)
    report.tell_fate(ledger, sample, kind, console)
    gc.freeze()  # or Python would walk everything that was read once more as it exits
