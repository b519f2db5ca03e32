"""The time from one version to the next, against DDP over Gloo; and what pauses and memory add to it.

Eight trainers run a model whose gradients appear layer by layer. Samples flow to Headrace's trainers, and DDP
is spared them. Every mean of every run, DDP's too, is checked from the weights. Ratios are to DDP with one
ordinary optimizer step; the `each_bucket` ones are to DDP with a step for each bucket, and the `plain` one is
to loops that exchange nothing. journal/measuring-the-step.md defines each figure.
"""

import argparse
import json
import shutil
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from benchmarks.harness.drive import add_directory_options, new_directory
from benchmarks.harness.tracing import end_of_round_ms, start_trace
from benchmarks.harness.workload import parse_options
from benchmarks.step.cases import CASES, PEERS, Results, headline, peer_systems
from benchmarks.step.replay import check_means
from benchmarks.step.runs import Run, RunFailed, start_headrace, start_without_headrace
from benchmarks.step.setup import Setup, merge_settings
from benchmarks.step.timing import time_versions

Measures = dict[str, Callable[[Run], dict[str, Any]]]


def take(
    start: AbstractContextManager[Run], measures: Measures, failures: list[str], trace: bool = False
) -> Results:
    """Take each measure from one run, and check its means. A run that went wrong gives no results."""
    results, began = {}, time.monotonic()
    try:
        with start as run:
            if trace and hasattr(run, "local"):  # first, so that no measure includes it
                output = run.directory.parents[1] / f"{run.directory.name}.json"
                start_trace(run.directory / "run", output).wait()
                print(f"timeline: {json.dumps(end_of_round_ms(output))}", flush=True)
            for name, measure in measures.items():
                results[name] = measure(run)
                print(f"{name}: {json.dumps(results[name])}", flush=True)
            newest = run.board.newest()
            run.wait_until(
                lambda: run.board.settled() >= newest, "every trainer to go on from the last version"
            )
        if not run.has_means:
            return results
        error, problems = check_means(run.board, run.setup)
    except RunFailed as failure:
        problems = [str(failure)]
    for problem in problems[:3]:
        failures.append(f"{'+'.join(measures)}: {problem}")
        print(f"FAILED {failures[-1]}", flush=True)
    if problems:
        return {}
    checked = {"means_checked": run.board.settled(), "weight_error": float(f"{error:.2g}")}
    print(f"    {json.dumps(checked)} in {time.monotonic() - began:.0f} s", flush=True)
    return {name: result | checked for name, result in results.items()}


def adjusted(setup: Setup, options: argparse.Namespace) -> Setup:
    setup = replace(setup, **parse_options(options.setup))
    return replace(
        setup,
        rounds=options.rounds or setup.rounds,
        gloo=replace(setup.gloo, **parse_options(options.gloo)),
        settings=merge_settings(setup.settings, parse_options(options.settings)),
        trainer_options=setup.trainer_options | parse_options(options.trainer_options),
    )


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m benchmarks step", description=__doc__)
    names = f"any of {', '.join(CASES)}"
    parser.add_argument("--only", nargs="+", choices=CASES, default=list(CASES), metavar="CASE", help=names)
    parser.add_argument("--skip", nargs="+", choices=CASES, default=[], metavar="CASE")
    parser.add_argument("--rounds", type=int, help="how many versions to time in each case")
    sides = parser.add_mutually_exclusive_group()
    sides.add_argument("--no-peer", action="store_true", help="leave out DDP")
    sides.add_argument("--peer-only", action="store_true", help="leave out Headrace, to try Gloo's settings")
    for flag, meaning in {
        "--trainer-options": "more arguments for Trainer, such as clip_norm=1e9",
        "--settings": "for run.toml, such as training.update_log_mb=1024",
        "--gloo": "for DDP, such as bucket_mb=8 links=2",
        "--setup": "other sizes for every case (see setup.py), such as compute_ms=100",
    }.items():
        parser.add_argument(flag, nargs="+", default=[], metavar="KEY=VALUE", help=f"{meaning}; as in TOML")
    parser.add_argument("--trace", action="store_true", help="trace each run first, into DIR/CASE.json")
    add_directory_options(parser)
    return parser.parse_args(argv)


def main(argv: list[str]) -> dict[str, Any]:
    options, began = parse(argv), time.monotonic()
    directory = new_directory("step", options.under)
    left = {name: case for name, case in CASES.items() if name in options.only and name not in options.skip}
    ours, peers, failures, compared = {}, {}, [], set()

    def in_own_directory(name: str, start: Callable[[Path], Any], measures: Measures) -> Results:
        results = take(start(directory / name), measures, failures, options.trace)
        if results and not options.keep:
            shutil.rmtree(directory / name)  # now, since each run's etcd takes 400 MB
        return results

    while left:
        first, (setup, _, _) = next(iter(left.items()))
        sharing = {name: left.pop(name) for name in list(left) if left[name].setup == setup}
        if not options.peer_only:
            print(
                f"Running {', '.join(sharing)}; the logs are in {directory / first / 'run/logs'}", flush=True
            )
            measures = {name: case.measure for name, case in sharing.items()}
            ours |= in_own_directory(first, partial(start_headrace, adjusted(setup, options)), measures)
        # DDP runs right after the first case that is compared with it, so that both meet the same load.
        for peer in sorted({case.peer for case in sharing.values() if case.peer} - compared):
            compared.add(peer)
            for system in () if options.no_peer else peer_systems(peer):
                start = partial(start_without_headrace, adjusted(PEERS[peer], options), system=system)
                peers |= in_own_directory(f"{system}_{peer}", start, {f"{system}_{peer}": time_versions})

    if not failures and not options.keep:
        shutil.rmtree(directory)
    return headline(ours, peers) | {
        "failures": failures,
        "seconds": round(time.monotonic() - began),
        "cases": ours,
        "peers": peers,
    }
