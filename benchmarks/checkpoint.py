"""What commits cost a large model, and whether a very large one can be committed and resumed.

  cost     workloads/layered.toml with 100 M parameters under Adam and no faults, once with a commit every
           30 s and once with none. goodput_kept is the first run's goodput over the second's.
           kept_within_run is less at the mercy of a shared machine: it is the first run's goodput over that
           of its own rounds in which no commit was under way.
  resume   500 M parameters: train until there is a commit, kill every process, and start again. Trainers
           must go on from the very weights that they held at that commit. It needs about 70 GB.

A peak is the most resident memory of any one process of that role, as the kernel counts it, from its start to
its end. A stager's includes what it has touched of the memory that it shares with its trainers.
"""

import argparse
import re
import shutil
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace

import headrace
from benchmarks.harness import figures
from benchmarks.harness.causes import time_by_cause
from benchmarks.harness.drive import (
    LAYERED_TRAINER,
    RANK,
    add_directory_options,
    await_start,
    local_run,
    new_directory,
    run_workload,
)
from benchmarks.harness.evidence import Evidence, gather_trainers
from benchmarks.harness.records import Desk, Moved, Stepped
from benchmarks.harness.watcher import Sweep, Watcher
from benchmarks.harness.workload import MB, WORKLOADS, Workload, load_workload
from benchmarks.uneven.rejoin import first_of, kill_everything
from check.judge.measured import failures

EVERY_S = 30.0
WARM_UP_S = 10.0  # of the window, in which memory is first touched. Goodput is taken after it.
AFTERMATH_S = 5.0  # after a commit, the third keeper finishes, and each reads its copy through
PATIENCE_S = 600.0
LEAST_GOODPUT_KEPT, MOST_KEEPER_MB = 0.97, 400


def scaled(parameters: int, trainers: int, seconds: float, every_s: float) -> Workload:
    """A gradient takes as much longer as the model is larger."""
    workload = load_workload(WORKLOADS / "layered.toml")
    training = replace(
        workload.training,
        parameters=parameters,
        compute_ms=workload.training.compute_ms * parameters / workload.training.parameters,
        trainers=trainers,
        stagers=trainers,
        checkpoint_every_s=every_s,
    )
    simulation = replace(workload.simulation, ranks=8, feeders=2)
    return replace(workload, training=training, simulation=simulation, seconds=seconds, faults=())


def peaks_mb(sweeps: list[Sweep]) -> dict[str, int]:
    peaks: Counter[str] = Counter()
    for sweep in sweeps:
        peaks |= sweep.peak_bytes
    return {f"{role}_peak_mb": round(peaks[role] / MB) for role in ("keeper", "stager", "trainer")}


def rounds_of(evidence: Evidence) -> list[tuple[int, float, float, int]]:
    """For each version after the warm-up: its number, its round's start and end, and its fresh samples."""
    reached, fresh = defaultdict(list), Counter()
    for move in (move for trainer in evidence.trainers for move in trainer.moves):
        reached[move.version].append(move.time)
    for offer in evidence.counted():
        fresh[offer.version] += int(offer.fresh.sum())
    times = {version: float(np.median(times)) for version, times in sorted(reached.items())}
    return [
        (version, began, ended, fresh[version])
        for (_, began), (version, ended) in pairwise(times.items())
        if evidence.opens_at + WARM_UP_S <= began and ended <= evidence.closes_at
    ]


def samples_per_s(rounds: list[tuple[int, float, float, int]]) -> float:
    return sum(fresh for *_, fresh in rounds) / sum(ended - began for _, began, ended, _ in rounds)


def cost(parameters: int, trainers: int, seconds: float, directory: Path) -> dict[str, Any]:
    seconds += WARM_UP_S
    evidence = run_workload(scaled(parameters, trainers, seconds, EVERY_S), directory / "with", drain_s=1)
    rounds, to_monotonic = rounds_of(evidence), time.monotonic() - time.time()
    reached = {version: ended for version, _, ended, _ in rounds}
    # From the version that was saved until its commit was entered.
    commits = [
        (reached[version], wall + to_monotonic)
        for version, _, wall in headrace.Ledger.open(directory / "with" / "run").commits()
        if version in reached
    ]
    calm = [r for r in rounds if all(r[2] < began or r[1] > ended + AFTERMATH_S for began, ended in commits)]
    without = run_workload(scaled(parameters, trainers, seconds, 1e6), directory / "without", drain_s=1)
    return {
        "goodput_kept": round(samples_per_s(rounds) / samples_per_s(rounds_of(without)), 3),
        "kept_within_run": round(samples_per_s(rounds) / samples_per_s(calm), 3) if calm else None,
        **peaks_mb(evidence.sweeps),
        "commit_s": [round(ended - began, 1) for began, ended in commits],
        "rounds_s": [round(ended - began, 2) for _, began, ended, _ in rounds],
        "rounds_without_s": [round(ended - began, 2) for _, began, ended, _ in rounds_of(without)],
        "missed_gradients": sum(bool(o.step and o.step.status != "applied") for o in evidence.offers),
        "max_sockets": max(figures.peak_sockets(evidence).values()),
        "time_by_cause": {"with": time_by_cause(evidence), "without": time_by_cause(without)},
        "failures": failures(evidence) + failures(without),
    }


def versions_saved_from(shares: int, run: Path) -> list[int]:
    logs = "".join(path.read_text() for path in (run / "logs").glob("keeper*"))
    found = re.findall(r"Committing version (\d+), from (\d+) shares", logs)
    return [int(version) for version, count in found if int(count) >= shares]


def resume(
    parameters: int, trainers: int, every_s: float, directory: Path, shares: int = 1
) -> dict[str, Any]:
    """The crash follows a commit from at least so many `shares`. A run's first commits may have fewer."""
    workload = scaled(parameters, trainers, 2 * PATIENCE_S, every_s)
    before, after = Desk(directory / "before"), Desk(directory / "after")
    for desk in (before, after):
        desk.set_up(workload)
        desk.run = directory / "run"

    def wait_until(what: str, happened: Any) -> float:
        began = time.monotonic()
        while not happened():
            if time.monotonic() - began > PATIENCE_S:
                raise SystemExit(f"There was no {what}: see {before.run / 'logs'}.")
            time.sleep(0.25)
        return round(time.monotonic() - began, 1)

    with local_run(workload, before, RANK, LAYERED_TRAINER) as run, Watcher(run.pids) as first:
        await_start(workload, before, run)
        before.announce(time.monotonic())

        def is_committed() -> bool:
            version = run.status().get("committed", 0)
            return version > 0 and version in versions_saved_from(shares, before.run)

        wait_until("commit", is_committed)
        seen = run.status()["committed"]
        kill_everything(run)
    crashed_by, ledger = time.time(), headrace.Ledger.open(before.run)
    on_disk, sizes = (
        ledger.committed,
        [path.stat().st_size for path in before.run.glob("keeper-*/checkpoint/*")],
    )
    with local_run(workload, after, RANK, LAYERED_TRAINER) as run, Watcher(run.pids) as second:
        after.announce(time.monotonic())
        resume_s = wait_until("resumption", lambda: len(first_of(after, Moved)) == trainers)
        wait_until("step", lambda: len(first_of(after, Stepped)) == trainers)
        kill_everything(run)
    first_weights = min((t.weights[0] for t in gather_trainers(after.notebooks())), key=lambda w: w.version)
    # The crash may have left one more commit in etcd alone, which the next leader publishes before all else.
    commits = headrace.Ledger.open(before.run).commits()
    committed = max(commit.version for commit in commits if commit.time <= crashed_by)
    saved = {
        (weights.digest, weights.updates)
        for trainer in gather_trainers(before.notebooks())
        for weights in trainer.weights
        if weights.version == committed
    }
    failed = [f"commit {seen} was seen, and the ledger has {on_disk}"] * (on_disk < seen)
    failed += [f"the ledger had commit {on_disk}, and then {committed}"] * (committed < on_disk)
    if saved != {(first_weights.digest, first_weights.updates)}:
        failed.append(f"training went on from other weights than those of version {committed}")
    return {
        "resumed_from": committed,
        "checkpoint_mb": round(max(sizes) / MB),
        "resume_s": resume_s,
        **peaks_mb(first.sweeps + second.sweeps),
        "failures": failed,
    }


def main(argv: list[str]) -> dict[str, Any]:
    parser = argparse.ArgumentParser(
        "python -m benchmarks checkpoint", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--case", choices=("cost", "resume"), default="cost")
    parser.add_argument("--parameters", type=float, help="100e6 for cost, and 500e6 for resume")
    parser.add_argument("--trainers", type=int, help="4 for cost, and 2 for resume")
    parser.add_argument("--seconds", type=float, default=3 * EVERY_S, help="of each of cost's two windows")
    add_directory_options(parser)
    options = parser.parse_args(argv)
    directory = new_directory("checkpoint", options.under)
    if options.case == "resume":
        result = resume(int(options.parameters or 500e6), options.trainers or 2, EVERY_S, directory)
    else:
        result = cost(int(options.parameters or 100e6), options.trainers or 4, options.seconds, directory)
        kept, peak_mb = result["goodput_kept"], result["keeper_peak_mb"]
        result["targets_met"] = kept >= LEAST_GOODPUT_KEPT and peak_mb <= MOST_KEEPER_MB
    if not result["failures"] and not options.keep:
        shutil.rmtree(directory)
    return result
