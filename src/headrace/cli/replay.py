"""The verb `replay`: its options, and its dry run."""

import math
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from headrace.core.errors import HeadraceError


def replay(
    files: Annotated[list[str], Argument(help="%T in a name is the step. So may * and {rank} be used.")],
    declare: Annotated[Path, Option(metavar="FILE", help="A TOML file of the kinds, as for a bridge.")],
    step_axis: Annotated[int | None, Option(help="The arrays' axis of steps, in HDF5 or NumPy.")] = None,
    group: Annotated[str | None, Option(help="In HDF5, each step's group, as in step_%T.")] = None,
    every: Annotated[
        int | None,
        Option(min=1, max=1 << 31, help="The steps between two saves, if no file has their numbers."),
    ] = None,
    epochs: Annotated[int, Option(min=1, help="Go through the files so many times.")] = 1,
    steps_per_s: Annotated[
        float | None, Option(help="The pace. The default is as fast as they are read.")
    ] = None,
    lose_nothing: Annotated[bool, Option("--lose-nothing", help="Wait whenever training is behind.")] = False,
    check: Annotated[bool, Option("--check", help="Only read the files, and say what is in them.")] = False,
    run_dir: Annotated[Path | None, Option("--run", help="The default is HEADRACE_RUN.")] = None,
) -> None:
    """Be a simulation that reads saved openPMD, HDF5, ADIOS2 BP or NumPy files."""
    from headrace.replay.service import Replay, ReplayOptions

    if steps_per_s is not None and not steps_per_s >= 1e-6:
        raise HeadraceError("Give --steps-per-s as a number above 0, or leave it out.")
    options = ReplayOptions(
        files=files,
        declare=declare,
        run_dir=run_dir,
        step_axis=step_axis,
        group=group,
        every=every,
        epochs=epochs,
        steps_per_s=steps_per_s or math.inf,
        lose_nothing=lose_nothing,
    )
    playing = Replay(options)
    if not check:
        return playing.run()
    first: dict[str, str] = {}
    for puts in playing.dry_run():
        for kind, put in puts.items():
            fields = (
                f"{name} {values.dtype}{list(values.shape) or ''}" for name, values in put.fields.items()
            )
            first.setdefault(kind, ", ".join(fields))
    steps = playing.series.steps
    print(f"{len(steps):,} step(s), from {steps[0]} to {steps[-1]}.")
    for kind, described in first.items():
        print(f"{kind}: {described}")
