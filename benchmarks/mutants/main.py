"""Can the protocol's tests fail? Removes each guard that cites an invariant, one at a time, and runs them.

Each mutant is a copy of the package without one guard (guards.py), so the tree itself is never changed. It is
*killed* if a scenario in tests/protocol/ then fails on an assertion or an invariant (judge.py), having passed
on an unchanged copy. Only the files that name the guard's invariant are run, since any other scenario could
fail just because the mutant moves its timing. A *survivor* needs a new scenario.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from benchmarks.mutants.guards import SOURCE, Guard, find_guards, without
from benchmarks.mutants.judge import REPORT_VARIABLE

SCENARIOS = sorted((SOURCE.parent / "tests/protocol").glob("test_*.py"))
SCENARIOS.append(SOURCE.parent / "tests/follower/test_weights.py")  # the simulator has no locks on memory
TIMEOUT_S = 900  # against a hang. The longest file takes four minutes.


def scenarios_of(invariant: str) -> list[Path]:
    return [path for path in SCENARIOS if re.search(rf"\b{invariant}\b", path.read_text())]


def run_mutant(guard: Guard, took_s: Callable[[Path], float] = lambda path: 0.0) -> dict[str, Any]:
    """File by file, as for the unchanged copy and the quickest first, until one kills it."""
    errors = [] if scenarios_of(guard.invariant) else ["any scenario, as none names this invariant"]
    for path in sorted(scenarios_of(guard.invariant), key=took_s):
        if (result := run_scenarios([path], guard))["killed_by"]:
            return result
        errors += result["errors"]
    return {"killed_by": None, "errors": errors}


def run_scenarios(tests: list[Path], guard: Guard | None = None) -> dict[str, Any]:
    """On a copy of the package that lacks this guard, or none. Returns the report of judge.py."""
    with tempfile.TemporaryDirectory(prefix="headrace-mutant-") as scratch:
        copy, report = Path(scratch, "src"), Path(scratch, "report.json")
        shutil.copytree(SOURCE / "headrace", copy / "headrace", ignore=shutil.ignore_patterns("__pycache__"))
        if guard:
            (copy / guard.path).write_text(without(guard))
        command = [sys.executable, "-m", "pytest", "-p", "benchmarks.mutants.judge", "-p", "no:cacheprovider"]
        began = time.monotonic()
        try:
            finished = subprocess.run(
                [*command, "-q", "--tb=no", *tests],
                cwd=SOURCE.parent,
                env=os.environ | {"PYTHONPATH": str(copy), REPORT_VARIABLE: str(report)},
                capture_output=True,
                text=True,
                timeout=TIMEOUT_S,
            )
        except subprocess.TimeoutExpired:
            return {"killed_by": None, "errors": [f"no result after {TIMEOUT_S} s"]}
        if not report.exists() or not (result := json.loads(report.read_text()))["package"].startswith(
            scratch
        ):
            raise RuntimeError(f"The tests did not run on the copy:\n{finished.stdout}{finished.stderr}")
        if finished.returncode and not (result["killed_by"] or result["errors"]):
            result["errors"].append(finished.stdout[-300:])  # they could not be collected
        return dict(result, seconds=time.monotonic() - began)


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(prog="python -m benchmarks mutants", description=__doc__)
    parser.add_argument("--only", default="", help="only the guards whose line in --list has this text")
    parser.add_argument("--list", action="store_true", help="name the guards, and run nothing")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    args = parser.parse_args(argv)
    guards = [guard for guard in find_guards() if args.only in str(guard)]
    if args.list:
        print(*guards, sep="\n")
        return {"guards": len(guards)}

    began, survivors = time.monotonic(), []
    files = sorted({path for guard in guards for path in scenarios_of(guard.invariant)})
    with ThreadPoolExecutor(args.jobs) as pool:
        # File by file: together they take longer than one run may.
        unchanged = list(pool.map(run_scenarios, [[path] for path in files]))
        for result in unchanged:
            if result["killed_by"] or result["errors"] or not result["passed"]:
                sys.exit(f"The scenarios must pass with every guard in place: {result}")
        results = pool.map(
            partial(run_mutant, took_s=lambda path: unchanged[files.index(path)]["seconds"]), guards
        )
        for guard, result in zip(guards, results, strict=True):
            if result["killed_by"]:
                print(f"killed    {guard}\n          by {result['killed_by']}\n          {result['how']}")
            else:
                print(f"SURVIVED  {guard}", *result["errors"][:3], sep="\n          no verdict from ")
                survivors.append(str(guard))
            sys.stdout.flush()
    return {
        "mutants": len(guards),
        "survivors": len(survivors),
        "surviving": survivors,
        "scenarios": sum(result["passed"] for result in unchanged),
        "seconds": round(time.monotonic() - began),
    }
