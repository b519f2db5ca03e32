"""Runs a keeper, a stager or a feeder in the shape of a larger grid. A stager writes a line for each version.

python -m benchmarks.version.roles DIRECTORY NAME LIKE MODULE [ARGS]
"""

import json
import runpy
import sys
import time
from pathlib import Path

from benchmarks.harness.records import Desk
from benchmarks.scaling.logbook import after
from benchmarks.version.meter import Lanes, Totals
from benchmarks.version.shape import force_shape
from headrace.stager.stager import Stager

LANES_IN_ONE_OF = 3


def keep_readings(path: Path, meter: Lanes | Totals) -> None:
    file, latest = path.open("a", buffering=1), -1

    @after(Stager, "_tick")
    def _(_: None, stager: Stager) -> None:
        nonlocal latest
        if stager.view.version > latest:
            latest = stager.view.version
            print(json.dumps([time.monotonic(), latest, meter.read()]), file=file)


def main(directory: str, name: str, like: str, module: str, *arguments: str) -> None:
    force_shape(Desk(Path(directory)).workload().training.stagers, int(like))
    role, _, number = name.rpartition("-")
    if role == "stager":
        meter = Lanes() if int(number) % LANES_IN_ONE_OF == 1 else Totals()
        keep_readings(Path(directory, f"{name}.readings"), meter)
    sys.argv = [module, *arguments]
    runpy.run_module(module, run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
