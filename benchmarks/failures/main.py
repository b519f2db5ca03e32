"""What do a night's failures cost, at peak load and with nobody watching?

Each case is a module of this folder, with:
    MOST                 its keys, each with the most that it may be
    measure(directory)   plays the failure. It returns those keys, any other figures, and `failures`: the
                         promises that were broken.
To add one, write it and name it in CASES. peak.py runs a workload on this machine, and on_slurm.py a job.
"""

import argparse
import importlib
import shutil
import sys
from typing import Any

from benchmarks.harness.drive import add_directory_options, new_directory

CASES = ("preemption", "overflow", "hang", "new_nodes", "keeper_swap", "nan", "poison", "rolling")


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(
        "python -m benchmarks failures", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--only", nargs="+", choices=CASES, default=CASES)
    add_directory_options(parser)
    options = parser.parse_args(argv)
    directory, keys, missed, cases = new_directory("failures", options.under), {}, [], {}
    for name in options.only:
        case = importlib.import_module(f"benchmarks.failures.{name}")
        (directory / name).mkdir()
        cases[name] = figures = case.measure(directory / name)
        print(name, figures, file=sys.stderr, flush=True)
        keys |= {key: figures[key] for key in case.MOST}
        missed += [key for key, most in case.MOST.items() if figures[key] > most]
    promises_held = not any(figures["failures"] for figures in cases.values())
    if promises_held and not (missed or options.keep):
        shutil.rmtree(directory)
    return {**keys, "missed_targets": missed, "promises_held": promises_held, "cases": cases}
