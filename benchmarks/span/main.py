"""Samples that span ranks: what they cost a rank and a feeder, and how many arrive. It checks every byte."""

import argparse
import tempfile
from pathlib import Path
from typing import Any

from benchmarks.span import copying, lenders, runs

PARTS = ("copying", "lenders", "gather", "overload")


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks span", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--steps", type=int, default=5, help="from which each median is taken")
    parser.add_argument("--seconds", type=float, default=90, help="of overload, which is shed after 30")
    options = parser.parse_args(argv)
    results: dict[str, Any] = {}
    with tempfile.TemporaryDirectory() as name:
        parts = {
            "copying": lambda _: copying.measure(options.steps),
            "lenders": lenders.measure,
            "gather": lambda folder: runs.gather(folder, options.steps),
            "overload": lambda folder: runs.overload(folder, options.seconds),
        }
        for part in options.only:
            results |= (figures := parts[part](Path(name) / part))
            print(f"{part}: {figures}", flush=True)
    return results
