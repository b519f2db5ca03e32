"""The verb `forget`: its options, and what it tells the user."""

import re
import shlex
from typing import Annotated

from typer import Option

import headrace
from headrace.cli.tables import RunDir
from headrace.core.errors import HeadraceError


def forget(
    run_dir: RunDir,
    steps: Annotated[str, Option(metavar="A-B", help="The first and the last step, or a single one.")],
    member: Annotated[int | None, Option(min=0, help="In an ensemble, whose steps they are.")] = None,
    current: Annotated[
        bool, Option("--current", help="If the simulation has done them again, forget that repeat too.")
    ] = False,
) -> None:
    """Take steps out of every buffer, later score and later job. It cannot be undone."""
    if not (named := re.fullmatch(r"\s*(\d{1,19})\s*(?:-\s*(\d{1,19})\s*)?", steps)):
        raise HeadraceError(f"Give --steps as in 150-169, or as one step, not {steps!r}.")
    first, last = int(named[1]), int(named[2] or named[1])
    done = headrace.forget(run_dir, first, last, member=member, current=current)
    which = f"Steps {first} to {last} are" if first < last else f"Step {first} is"
    print(f"{which} forgotten" + ("." if done.is_live else ", from the next launch on."))
    if done.has_spared:
        print("The simulation went back and put them again. That repeat is kept, unless you add --current.")
    if done.first_use is None:
        return print("The weights were not trained on them.")
    since = f" from version {done.first_use} on" if done.first_use else ""
    when = "" if done.is_live else " once the run is launched again"
    print(f"The weights were trained on them{since}. To mend that{when}:")
    print(f"    headrace retrain {shlex.quote(str(run_dir))} --from {done.retrain_from}")
