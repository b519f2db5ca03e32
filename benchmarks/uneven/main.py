"""Ragged samples, slow trainers, heavy ranks that move, restarts and a slow simulation.

The workload, workloads/uneven.toml, and this way of measuring it are frozen. The cases are:

  calm      3x overload and no faults: goodput_share, discarded_share, size_bias, time_bias, p99_wait_steps
  peer      the same through ADIOS2 SST into DDP; with calm, peer_ratio
  churn     a node is killed every 15 s and restarted; with calm, churn_kept
  restart   a stager alone is killed every 7 s; trainer_bias is the worst after any restart, here or in churn
  starved   a fifth of the load that trainers could take: starved_busy_share
  rejoin    a crash of everything, on capped links: rejoin_ratio

Every sample's bytes, the ledger's accounts and the audit are checked. A figure that was not measured is null.
"""

import argparse
import shutil
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks import sst
from benchmarks.harness import figures as harness_figures
from benchmarks.harness.drive import ROOT, run_workload
from benchmarks.harness.trainer import batch_limits
from benchmarks.harness.workload import MB, WORKLOADS, Fault, Workload, load_workload
from benchmarks.sst import goodput as peer
from benchmarks.sst.launch import Tuning
from benchmarks.uneven import figures, rejoin
from check.judge.measured import failures

CASES = ("calm", "peer", "churn", "restart", "starved", "rejoin")
FAULTS = {
    "churn": (Fault("kill", "node", first_s=4, every_s=15, for_s=1),),
    "restart": (Fault("kill", "stager", first_s=5, every_s=7),),
}
STARVED_LOAD = 0.2
QUICK_S = 30.0
DRAIN_STEPS = 5  # longer than a sample may wait. What is still unseen then is dropped, and so is not used.
AT_LEAST = {"goodput_share": 0.7, "peer_ratio": 1.4, "churn_kept": 0.88, "starved_busy_share": 0.8}
AT_MOST = {
    "discarded_share": 0.05,
    "size_bias": 0.05,
    "time_bias": 0.05,
    "p99_wait_steps": 4,
    "trainer_bias": 0.1,
    "rejoin_ratio": 5,
}


def run_case(case: str, workload: Workload, directory: Path, tuning: Tuning) -> dict[str, Any]:
    if case == "rejoin":
        return rejoin.measure(workload, directory)
    if case == "peer":
        if not sst.INSTALLED:
            return {"skipped": "the `peers` extra is not installed", "failures": []}
        return peer.measure(workload, directory, tuning)
    if case == "starved":
        workload = replace(workload, simulation=replace(workload.simulation, overload=STARVED_LOAD))
    workload = replace(workload, faults=FAULTS.get(case, ()))
    evidence = run_workload(workload, directory, drain_s=DRAIN_STEPS * workload.simulation.step_s)
    for label, value in (harness_figures.diagnostics(evidence) | figures.diagnostics(evidence)).items():
        print(f"  {label:28}{value}")
    goodput = harness_figures.goodput_bytes_s(evidence)
    waits = figures.waits_in_steps(evidence)
    return {
        "goodput_mb_s": round(goodput / MB, 2),
        "goodput_share": round(goodput / workload.capacity_bytes_s, 3),
        "discarded_share": round(figures.discarded_share(evidence), 3),
        "size_bias": round(figures.size_bias(evidence), 3),
        "time_bias": round(figures.time_bias(evidence), 3),
        "p99_wait_steps": round(float(np.percentile(waits, 99)), 2) if len(waits) else None,
        "busy_share": round(figures.busy_share(evidence), 3),
        "trainer_biases": figures.biases_after_restarts(evidence),
        "failures": failures(evidence),
    }


def summarize(results: dict[str, dict[str, Any]]) -> dict[str, Any]:
    def of(case: str, figure: str) -> Any:
        return results.get(case, {}).get(figure)

    def ratio(case: str, other: str) -> float | None:
        ours, theirs = of(case, "goodput_mb_s"), of(other, "goodput_mb_s")
        return round(ours / theirs, 3) if ours is not None and theirs else None

    calm = ("goodput_share", "discarded_share", "size_bias", "time_bias", "p99_wait_steps")
    summary = {figure: of("calm", figure) for figure in calm} | {
        "peer_ratio": None if of("peer", "failures") else ratio("calm", "peer"),
        "trainer_bias": max((b for case in FAULTS for b in of(case, "trainer_biases") or ()), default=None),
        "churn_kept": ratio("churn", "calm"),
        "rejoin_ratio": of("rejoin", "rejoin_ratio"),
        "starved_busy_share": of("starved", "busy_share"),
    }
    missed = [
        figure
        for figure, value in summary.items()
        if value is not None and not AT_LEAST.get(figure, -np.inf) <= value <= AT_MOST.get(figure, np.inf)
    ]
    failed = [f"{case}: {failure}" for case, result in results.items() for failure in result["failures"]]
    return summary | {
        "missed_targets": missed,
        "promises_held": not failed,
        "failures": failed,
        "skipped": {case: result["skipped"] for case, result in results.items() if "skipped" in result},
        "goodput_mb_s": {case: r["goodput_mb_s"] for case, r in results.items() if "goodput_mb_s" in r},
    }


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(
        "python -m benchmarks uneven", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "--only", nargs="+", choices=CASES, metavar="CASE", help=f"these cases, with windows of {QUICK_S:g} s"
    )
    parser.add_argument("--seconds", type=float, help="another length of window")
    parser.add_argument("--sst", nargs="+", default=[], metavar="KEY=VALUE", help="the peer's settings")
    parser.add_argument("--keep", action="store_true", help="keep the runs' directories even if all is well")
    options = parser.parse_args(argv)

    workload = load_workload(WORKLOADS / "uneven.toml")
    workload = replace(workload, seconds=options.seconds or (QUICK_S if options.only else workload.seconds))
    tuning = Tuning.parse(options.sst, piece_kb=workload.peer.piece_kb)
    (ROOT / "runs").mkdir(exist_ok=True)
    results = {}
    for case in options.only or CASES:
        directory = Path(tempfile.mkdtemp(prefix=f"uneven-{case}-", dir=ROOT / "runs"))
        print(f"Running {case} in {directory}", flush=True)
        results[case] = run_case(case, workload, directory, tuning)
        print(case, results[case], flush=True)
        if not results[case]["failures"] and not options.keep:
            shutil.rmtree(directory)
    return summarize(results) | {"seconds": workload.seconds, "batch_limits": batch_limits(workload)}
