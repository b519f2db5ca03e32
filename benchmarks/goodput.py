"""Goodput: bytes of distinct samples, per second of the window, that lead to the final checkpoint.

The workloads default.toml and layered.toml, and this way of measuring them, are frozen.
journal/measuring-goodput.md says why they are as they are. If the `peers` extra is installed, ADIOS2 SST into
DDP then runs the same workload.
"""

import argparse
import shutil
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from benchmarks import sst
from benchmarks.harness import figures
from benchmarks.harness.causes import time_by_cause
from benchmarks.harness.drive import add_directory_options, new_directory, run_workload
from benchmarks.harness.evidence import Evidence
from benchmarks.harness.workload import MB, WORKLOADS, Workload, load_workload, parse_options
from benchmarks.sst import goodput as peer
from benchmarks.sst.launch import Tuning
from check.judge.measured import failures


def summarize(evidence: Evidence) -> dict[str, Any]:
    workload, failed = evidence.workload, failures(evidence)
    goodput, offered = figures.goodput_bytes_s(evidence), figures.offered_bytes_s(evidence)
    ideal = min(offered, workload.capacity_bytes_s)
    raw_ms, own_ms = figures.blocks_ms(evidence)
    return {
        "goodput_mb_s": round(goodput / MB, 2),
        "goodput_share": round(goodput / ideal, 4) if ideal else 0.0,
        "max_block_ms": round(float(own_ms.max()), 1),
        "max_block_raw_ms": round(float(raw_ms.max()), 1),
        "max_version_gap_ms": round(float(figures.version_gaps_ms(evidence).max()), 1),
        "max_sockets": max(figures.peak_sockets(evidence).values()),
        "peak_memory_mb": round(figures.peak_memory_bytes(evidence) / MB),
        "promises_held": not failed,
        "failures": failed,
        "offered_mb_s": round(offered / MB, 2),
        "ideal_mb_s": round(ideal / MB, 2),
        "versions": len(figures.version_times(evidence)),
        "participation": round(figures.participation(evidence), 3),
        "time_by_cause": time_by_cause(evidence),
        "selection_bias": figures.selection_bias(evidence),
        "seconds": workload.seconds,
        "faults": len(evidence.strikes),
    }


def compare(ours_mb_s: float, workload: Workload, directory: Path, tuning: Tuning) -> dict[str, Any]:
    """A peer that went wrong gives no ratio."""
    theirs = peer.measure(workload, directory, tuning)
    sound = theirs["goodput_mb_s"] > 0 and not theirs["failures"]
    return {"peer": theirs, "peer_ratio": round(ours_mb_s / theirs["goodput_mb_s"], 3) if sound else None}


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks goodput", description=__doc__)
    parser.add_argument("--workload", type=Path, default=WORKLOADS / "default.toml", metavar="FILE")
    parser.add_argument("--seconds", type=float, help="another length of window, for a quick look")
    parser.add_argument("--no-faults", action="store_true", help="leave out the workload's faults")
    parser.add_argument("--watched", action="store_true", help="with the dashboard open meanwhile")
    parser.add_argument("--trace", action="store_true", help="trace mid-window, into DIR/goodput.json")
    parser.add_argument("--no-peer", action="store_true", help="leave out SST into DDP")
    parser.add_argument("--sst", nargs="+", default=[], metavar="KEY=VALUE", help="the peer's settings")
    parser.add_argument(
        "--trainer-options",
        nargs="+",
        default=[],
        metavar="KEY=VALUE",
        help="more arguments for a layered workload's Trainer, with values as in TOML",
    )
    add_directory_options(parser)
    options = parser.parse_args(argv)

    workload = load_workload(options.workload)
    trainer_options = workload.training.trainer_options | parse_options(options.trainer_options)
    workload = replace(
        workload,
        training=replace(workload.training, trainer_options=trainer_options),
        seconds=options.seconds or workload.seconds,
        faults=() if options.no_faults else workload.faults,
    )
    directory = new_directory("goodput", options.under)
    print(f"Running {options.workload.name} for {workload.seconds:g} s", flush=True)

    trace_to = options.under / "goodput.json" if options.trace else None
    evidence = run_workload(workload, directory, options.watched, trace_to=trace_to)
    result = summarize(evidence) | {"workload": options.workload.name}
    if trainer_options:
        result["trainer_options"] = trainer_options
    if options.watched:
        result |= {
            "looks": len(evidence.verdicts),
            "verdict": evidence.verdicts[-1] if evidence.verdicts else None,
        }
    for label, value in figures.diagnostics(evidence).items():
        print(f"{label:28}{value}")
    for failure in result["failures"]:
        print(f"FAILED {failure}")
    if not options.no_peer and sst.INSTALLED and peer.can_run(workload):
        tuning = Tuning.parse(options.sst, piece_kb=workload.peer.piece_kb)
        result |= compare(result["goodput_mb_s"], workload, directory / "peer", tuning)
    if result["promises_held"] and result.get("peer_ratio", 1) is not None and not options.keep:
        shutil.rmtree(directory)
    return result
