"""Handoff: how long a node's ranks are blocked by 1.46 GB a step, against a plain copy of the same arrays.

A whole run takes the samples, and is checked as for goodput. After some healthy steps, in which nothing may
be dropped, the feeder is paused, and then it is dead. Shortly before each healthy step, as many processes as
there are ranks each copy one rank's share into resident memory, all at once, as the ranks will.
"""

import argparse
import shutil
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.harness.causes import time_by_cause
from benchmarks.harness.drive import ROOT, START_PATIENCE_S, new_directory, run_workload
from benchmarks.harness.evidence import Evidence, join
from benchmarks.harness.records import Desk, sleep_until
from benchmarks.harness.samples import key_part
from benchmarks.harness.sizes import SIZES
from benchmarks.harness.workload import Fault, Kind, Simulation, Training, Workload
from check.judge.measured import failures

HEALTHY, PAUSED, DEAD = range(5), range(5, 8), range(8, 11)  # steps
STEP_S = 3.0
COPY_AHEAD_S = 0.6
BATCH_BYTES = 16 << 20


def plan(ranks: int, step_mb: float, kind: Kind) -> Workload:
    def during(steps: range, action: str) -> Fault:
        return Fault(action, "feeder", (steps[0] - 0.1) * STEP_S, for_s=(len(steps) - 0.4) * STEP_S)

    batch = max(1, BATCH_BYTES // (kind.row_bytes * (kind.mean_rows or 1)))
    return Workload(
        seed=1,
        seconds=DEAD.stop * STEP_S,
        keepers=1,
        simulation=Simulation(ranks, feeders=1, step_s=STEP_S, step_mb=step_mb),
        kinds=(kind,),
        training=Training(4, 4, 1000, batch, compute_ms=0, replay_share=0, checkpoint_every_s=20),
        faults=(during(PAUSED, "pause"), during(DEAD, "kill")),
        settings={"staging": {"unseen_mb": 512}},
    )


def time_plain_copies(directory: Path, nbytes: int) -> list[float]:
    source, target = np.ones(nbytes, np.uint8), np.ones(nbytes, np.uint8)
    opens_at, took_ms = Desk(directory).await_announcement(START_PATIENCE_S), []
    for step in HEALTHY:
        sleep_until(opens_at + step * STEP_S - COPY_AHEAD_S)
        began = time.monotonic()
        np.copyto(target, source)
        took_ms.append(1000 * (time.monotonic() - began))
    return took_ms


def slowest_rank_ms(evidence: Evidence) -> dict[int, float]:
    """By step, with nothing excused. Opening counts towards the first step, and closing as one more."""
    blocked = np.zeros((len(evidence.ranks), evidence.workload.steps + 1))
    for position, rank in enumerate(evidence.ranks):
        for call in rank.calls:
            blocked[position, max(0, call.step)] += 1000 * (call.ended - call.began)
    return dict(enumerate(blocked.max(axis=0).round(1).tolist()))


def measure(workload: Workload, directory: Path) -> dict[str, Any]:
    ranks = workload.simulation.ranks
    with ProcessPoolExecutor(ranks, get_context("spawn")) as pool:
        nbytes = int(workload.step_bytes / ranks)
        copiers = [pool.submit(time_plain_copies, directory, nbytes) for _ in range(ranks)]
        evidence = run_workload(workload, directory)
        copies_ms = np.max([copier.result() for copier in copiers], axis=0).round(1).tolist()
    blocked_ms, failed = slowest_rank_ms(evidence), failures(evidence)
    lost = join([evidence.claims.dropped, *(np.setdiff1d(r.offered, r.kept) for r in evidence.ranks)])
    if dropped := len(np.unique(lost[key_part(lost, "step") < HEALTHY.stop])):
        failed.append(f"{dropped} samples of the healthy steps were dropped")
    return {
        "copy_ratio": round(statistics.median(blocked_ms[s] / copies_ms[s] for s in HEALTHY), 2),
        "max_block_ms": max(blocked_ms.values()),
        "copy_ms": copies_ms,
        "healthy_ms": [blocked_ms[step] for step in HEALTHY],
        "paused_ms": [blocked_ms[step] for step in PAUSED],
        "dead_ms": [blocked_ms[step] for step in DEAD],
        "time_by_cause": time_by_cause(evidence),
        "failures": failed,
    }


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser("python -m benchmarks handoff", description=__doc__)
    parser.add_argument("--ranks", type=int, nargs="+", default=[1, 8], help="one run for each")
    parser.add_argument("--step-mb", type=float, default=1460, help="from all the ranks together")
    parser.add_argument("--size", choices=SIZES, default="64kb", help="of a sample")
    parser.add_argument("--under", type=Path, default=ROOT / "runs", metavar="DIR", help="for runs' files")
    options = parser.parse_args(argv)

    runs = {}
    for ranks in options.ranks:
        directory = new_directory("handoff", options.under)
        runs[ranks] = run = measure(plan(ranks, options.step_mb, SIZES[options.size]), directory)
        print(f"{ranks} ranks: {run}", flush=True)
        if run["failures"]:
            print(f"The run is kept in {directory}")
        else:
            shutil.rmtree(directory)
    return {
        "copy_ratio": max(run["copy_ratio"] for run in runs.values()),
        "max_block_ms": max(run["max_block_ms"] for run in runs.values()),
        "copy_ratio_by_ranks": {ranks: run["copy_ratio"] for ranks, run in runs.items()},
        "time_by_cause": {ranks: run["time_by_cause"] for ranks, run in runs.items()},
        "promises_held": not any(run["failures"] for run in runs.values()),
        "step_mb": options.step_mb,
        "size": options.size,
    }
