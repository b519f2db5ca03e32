"""What several runs on one simulation cost its ranks, and each other. runs.py defines the figures.

followers.py has those of one run's followers.
"""

import argparse
import tempfile
from pathlib import Path
from typing import Any

from benchmarks.fanout import followers, runs


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(prog="python -m benchmarks fanout", description=runs.__doc__)
    parser.add_argument("--only", nargs="+", choices=["runs", "followers"], default=["runs", "followers"])
    parser.add_argument("--seconds", type=float, default=10.0, help="of each measurement")
    parser.add_argument(
        "--step-mb", type=float, default=16.0, help="that each of two ranks puts, 4 times a second"
    )
    options, result = parser.parse_args(argv), dict[str, Any]()
    with tempfile.TemporaryDirectory(prefix="headrace-fanout-") as directory:
        if "runs" in options.only:
            result |= runs.measure(Path(directory), options.seconds, options.step_mb)
        if "followers" in options.only:
            result |= followers.measure(Path(directory), 2 * options.seconds)
    return result
