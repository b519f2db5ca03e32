"""Ragged samples, slow trainers, heavy ranks that move, restarts and a slow simulation.

The workloads, workloads/uneven*.toml, and this way of measuring them are frozen. The cases are:

  calm      3x overload and no faults: goodput_share, discarded_share, size_bias, time_bias, p99_wait_steps
  peer      the same through ADIOS2 SST into DDP; with calm, peer_ratio
  churn     a node is killed every 15 s and restarted; with calm, churn_kept
  restart   a stager alone is killed every 7 s; trainer_bias is the worst after any restart, here or in churn
  starved   a fifth of the load that trainers could take: starved_busy_share
  rejoin    a crash of everything, on capped links: rejoin_ratio

  large, single   snapshots of 10 to 96 MB in batches of two, and of one. The worse of the two gives
                  large_share, large_discarded_share, large_size_bias and large_peer_ratio.
  jitter          compute times with a log-normal spread of 0.3: jitter_plain_share, jitter_peer_ratio
  accumulate      the same, with a loop that accumulates for the time of eight batches: jitter_share
  large_peer, single_peer, jitter_peer   the same three through SST into DDP
  burst           five times the overload for 6 s: burst_share
  late_start      a first batch that takes 60 s: late_start_dropped
  first_step      134 MB a rank and step, with no memory reserved: first_step_block_ratio

  heavy      32 M parameters, a heavy tail of sizes, and a gradient that is known only at `step`: heavy_share
  hooked     the same model, a spread of 0.3, and a hook on the optimizer that only reads: hooked_share
  churning   the same model, and a trainer, a node or the leader is killed every 15 s: churning_share
  heavy_peer, hooked_peer, churning_peer   the same through SST into DDP: heavy_peer_ratio, and so on
  These six also give held_out_loss. A gain in a share counts only if that is no higher.

Every sample's bytes, the ledger's accounts and the audit are checked. A figure that was not measured is null.
"""

import argparse
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks import sst
from benchmarks.harness import figures as harness_figures
from benchmarks.harness.causes import time_by_cause
from benchmarks.harness.drive import ROOT, Setting, run_workload
from benchmarks.harness.records import Desk
from benchmarks.harness.trainer import batch_limits
from benchmarks.harness.workload import MB, Workload
from benchmarks.sst import goodput as peer
from benchmarks.sst.launch import Tuning
from benchmarks.sst.restarts import RestartingRun
from benchmarks.uneven import figures, rejoin
from benchmarks.uneven.cases import CASES, MID_CASES, QUICK_CASES, workload_of
from benchmarks.uneven.learner import held_out_loss
from check.judge.measured import failures

QUICK_S = 30.0
MID_ROLES = "benchmarks.uneven.roles"
DRAIN_STEPS = 5  # longer than a sample may wait. What is still unseen then is dropped, and so is not used.
AT_LEAST = {
    "goodput_share": 0.8,
    "peer_ratio": 1.74,
    "churn_kept": 0.88,
    "starved_busy_share": 0.8,
    "heavy_peer_ratio": 2,
    "large_share": 0.85,
    "jitter_share": 0.85,
    "burst_share": 0.85,
}
AT_MOST = {
    "discarded_share": 0.05,
    "size_bias": 0.05,
    "time_bias": 0.05,
    "p99_wait_steps": 4,
    "trainer_bias": 0.1,
    "rejoin_ratio": 5,
    "large_discarded_share": 0.05,
    "large_size_bias": 0.05,
    "late_start_dropped": 0,
    "first_step_block_ratio": 1.5,
}


class MidSetting(Setting):
    def __init__(self) -> None:
        self.trainer = [MID_ROLES, "headrace"]


def run_case(
    case: str, workload: Workload, directory: Path, tuning: Tuning, trace_to: Path | None = None
) -> dict[str, Any]:
    if case == "rejoin":
        return rejoin.measure(workload, directory)
    if case.endswith("peer"):
        if not sst.INSTALLED:
            return {"skipped": "the `peers` extra is not installed", "failures": []}
        if case not in MID_CASES:
            return peer.measure(workload, directory, tuning)
        result = peer.measure(workload, directory, tuning, [MID_ROLES, "peer"], RestartingRun)
        return result | learnt(workload, directory, result["versions"])
    drain_s = DRAIN_STEPS * workload.simulation.step_s
    setting = MidSetting() if case in MID_CASES else None
    evidence = run_workload(workload, directory, drain_s=drain_s, trace_to=trace_to, setting=setting)
    for label, value in (harness_figures.diagnostics(evidence) | figures.diagnostics(evidence)).items():
        print(f"  {label:28}{value}")
    goodput = harness_figures.goodput_bytes_s(evidence)
    own = {}
    match case:
        case "large" | "single" | "accumulate":
            goodput = figures.replayed_goodput_bytes_s(evidence)
        case "heavy" | "hooked" | "churning":
            goodput = figures.replayed_goodput_bytes_s(evidence)
            own = learnt(workload, directory, max((offer.version for offer in evidence.counted()), default=0))
        case "burst":
            own["burst_share"] = round(figures.burst_share(evidence), 3)
        case "late_start":
            own["late_start_dropped"] = round(figures.late_start_dropped(evidence), 4)
        case "first_step":
            own["first_step_block_ratio"] = round(figures.first_step_block_ratio(evidence), 2)
    waits = figures.waits_in_steps(evidence)
    return own | {
        "goodput_mb_s": round(goodput / MB, 2),
        "goodput_share": round(goodput / workload.capacity_bytes_s, 3),
        "discarded_share": round(figures.discarded_share(evidence), 3),
        "size_bias": round(figures.size_bias(evidence), 3),
        "time_bias": round(figures.time_bias(evidence), 3),
        "p99_wait_steps": round(float(np.percentile(waits, 99)), 2) if len(waits) else None,
        "busy_share": round(figures.busy_share(evidence), 3),
        "trainer_biases": figures.biases_after_restarts(evidence),
        "time_by_cause": time_by_cause(evidence),
        "failures": failures(evidence),
    }


def learnt(workload: Workload, directory: Path, version: int) -> dict[str, Any]:
    """`version` is the last that was made inside the window."""
    return {
        "versions": version,
        "held_out_loss": held_out_loss(workload, Desk(directory).notebooks(), version),
    }


def summarize(results: dict[str, dict[str, Any]]) -> dict[str, Any]:
    def of(case: str, figure: str) -> Any:
        return results.get(case, {}).get(figure)

    def ratio(case: str, other: str) -> float | None:
        ours, theirs = of(case, "goodput_mb_s"), of(other, "goodput_mb_s")
        return round(ours / theirs, 3) if ours is not None and theirs else None

    def peer_ratio(case: str, other: str) -> float | None:
        return None if of(other, "failures") else ratio(case, other)

    def of_large(worse: Callable[..., Any], figure: Callable[[str], float | None]) -> float | None:
        return worse((x for x in map(figure, ("large", "single")) if x is not None), default=None)

    calm = ("goodput_share", "discarded_share", "size_bias", "time_bias", "p99_wait_steps")
    summary = {figure: of("calm", figure) for figure in calm} | {
        "peer_ratio": peer_ratio("calm", "peer"),
        "trainer_bias": max(
            (b for case in ("churn", "restart") for b in of(case, "trainer_biases") or ()), default=None
        ),
        "churn_kept": ratio("churn", "calm"),
        "rejoin_ratio": of("rejoin", "rejoin_ratio"),
        "starved_busy_share": of("starved", "busy_share"),
        "large_share": of_large(min, lambda case: of(case, "goodput_share")),
        "large_discarded_share": of_large(max, lambda case: of(case, "discarded_share")),
        "large_size_bias": of_large(max, lambda case: of(case, "size_bias")),
        "large_peer_ratio": of_large(min, lambda case: peer_ratio(case, f"{case}_peer")),
        "jitter_share": of("accumulate", "goodput_share"),
        "jitter_plain_share": of("jitter", "goodput_share"),
        "jitter_peer_ratio": peer_ratio("jitter", "jitter_peer"),
        "burst_share": of("burst", "burst_share"),
        "late_start_dropped": of("late_start", "late_start_dropped"),
        "first_step_block_ratio": of("first_step", "first_step_block_ratio"),
    }
    for case in ("heavy", "hooked", "churning"):
        summary[f"{case}_share"] = of(case, "goodput_share")
        summary[f"{case}_peer_ratio"] = peer_ratio(case, f"{case}_peer")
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
        **{
            figure: {case: result[figure] for case, result in results.items() if figure in result}
            for figure in ("goodput_mb_s", "versions", "held_out_loss", "time_by_cause")
        },
    }


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(
        "python -m benchmarks uneven", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument(
        "--only",
        nargs="+",
        choices=CASES,
        metavar="CASE",
        help=f"these cases; the first six then have windows of {QUICK_S:g} s",
    )
    parser.add_argument("--seconds", type=float, help="another length of window")
    parser.add_argument("--sst", nargs="+", default=[], metavar="KEY=VALUE", help="the peer's settings")
    parser.add_argument("--trace", action="store_true", help="trace mid-window, into runs/uneven-CASE.json")
    parser.add_argument("--keep", action="store_true", help="keep the runs' directories even if all is well")
    options = parser.parse_args(argv)

    (ROOT / "runs").mkdir(exist_ok=True)
    results, seconds = {}, {}
    for case in options.only or CASES:
        workload = workload_of(case)
        is_quick = options.only and case in QUICK_CASES
        seconds[case] = options.seconds or (QUICK_S if is_quick else workload.seconds)
        workload = replace(workload, seconds=seconds[case])
        tuning = Tuning.parse(options.sst, piece_kb=workload.peer.piece_kb)
        directory = Path(tempfile.mkdtemp(prefix=f"uneven-{case}-", dir=ROOT / "runs"))
        print(f"Running {case} in {directory}", flush=True)
        trace_to = ROOT / "runs" / f"uneven-{case}.json" if options.trace else None
        results[case] = run_case(case, workload, directory, tuning, trace_to)
        print(case, results[case], flush=True)
        if not results[case]["failures"] and not options.keep:
            shutil.rmtree(directory)
    return summarize(results) | {"seconds": seconds, "batch_limits": batch_limits(workload_of("calm"))}
