"""The verb `forget`: its options, and what it tells the user."""

import re
import shlex
from typing import Annotated

from typer import Option

import headrace
from headrace.cli.tables import AtHand, Close, RunDir
from headrace.core.errors import HeadraceError
from headrace.core.stored.eras import describe_steps


def forget(
    run_dir: RunDir,
    steps: Annotated[str, Option(metavar="A-B", help="The first and the last step, or a single one.")],
    member: Annotated[int | None, Option(min=0, help="In an ensemble, whose steps they are.")] = None,
    current: Annotated[
        bool, Option("--current", help="If the simulation has done them again, forget that repeat too.")
    ] = False,
    close: Close = None,
    at_hand: AtHand = False,
) -> None:
    """Take steps out of every buffer, later score and later job. It cannot be undone."""
    if not (named := re.fullmatch(r"\s*(\d{1,19})\s*(?:-\s*(\d{1,19})\s*)?", steps)):
        raise HeadraceError(f"Give --steps as in 150-169, or as one step, not {steps!r}.")
    first, last = int(named[1]), int(named[2] or named[1])
    done = headrace.forget(run_dir, first, last, member=member, current=current, close=close, at_hand=at_hand)
    which = f"Steps {first} to {last} are" if first < last else f"Step {first} is"
    print(f"{which} forgotten" + ("." if done.is_live else ", from the next launch on."))
    if done.spared_steps:
        again, ranks = describe_steps([done.spared_steps]), describe_steps(done.spared_ranks)
        print(f"The simulation went back and put step(s) {again} again, on rank(s) {ranks}.", end=" ")
        print("That repeat is kept, unless you add --current.")
    if done.first_use is None:
        return print("The weights were not trained on them.")
    since = f" from version {done.first_use} on" if done.first_use else ""
    when = "" if done.is_live else " once the run is launched again"
    if done.is_known:
        print(f"The weights were trained on them{since}. To mend that{when}:")
    else:
        print(f"It is unknown whether the weights were trained on them{since}. To be safe{when}:")
    print(f"    headrace retrain {shlex.quote(str(run_dir))} --from {done.retrain_from}")
