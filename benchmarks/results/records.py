"""The recorded runs of each benchmark, oldest first, in NAME.json beside this file.

A record has the `commit`, the `machine`, the `args`, and as `result` the last line that the benchmark
printed. A run of the baseline also names the commit that it alternated with, as `beside`. To record a run,
append it. Older ones stay, but a figure is taken only from the newest series of runs that has it.
"""

import json
from pathlib import Path
from typing import Any, NamedTuple

HERE = Path(__file__).parent
DOCS = HERE.parents[1] / "docs"


class Series(NamedTuple):
    """One figure, from each run of one commit on one machine."""

    values: list[float]
    commit: str
    machine: str


def series(
    name: str, key: str, args: str | None = None, baseline: bool = False, machine: str | None = None
) -> Series:
    """The newest runs that have `key`, which may be a dotted path, and any `args` or `machine` given."""
    runs = [
        run
        for run in _load(name)
        if _figure(run, key) is not None and ("beside" in run) == baseline
        if args in (None, run["args"]) and machine in (None, run["machine"])
    ]
    if not runs:
        raise LookupError(f"{name}.json has no run with {key}")
    newest = [run for run in runs if _sitting(run) == _sitting(runs[-1])]
    return Series([_figure(run, key) for run in newest], runs[-1]["commit"], runs[-1]["machine"])


def scaling(trainers: int) -> Series:
    """Goodput a trainer on separate machines, whose records are laid out in a way of their own."""
    runs = [run for run in _load("scaling")["runs"] if run["trainers"] == trainers and not run["destroyed"]]
    newest = [run for run in runs if run["commit"] == runs[-1]["commit"]]
    return Series([run["goodput_mb_s_a_trainer"] for run in newest], runs[-1]["commit"], "separate")


def _load(name: str) -> Any:
    return json.loads((HERE / f"{name}.json").read_text())


def _sitting(run: dict[str, Any]) -> tuple[str, str, str | None]:
    return run["commit"], run["machine"], run.get("beside")


def _figure(run: dict[str, Any], key: str) -> Any:
    value = run["result"]
    for part in key.split("."):
        value = (value or {}).get(part)
    return value
