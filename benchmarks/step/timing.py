"""How long a version takes when nothing is disturbed."""

import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import numpy as np
import psutil
from numpy.typing import NDArray

from benchmarks.harness.causes import Turn, account
from benchmarks.step.board import MISSED, Board
from benchmarks.step.runs import Run


def version_gaps_ms(board: Board, first: int, last: int) -> NDArray[np.float64]:
    """From `first` to `last`. A version's time is when the median contributor's step returned."""
    return 1000 * np.diff(_version_times(board, range(first, last + 1)))


def _version_times(board: Board, versions: Iterable[int]) -> list[float]:
    applied = board.applied()
    return [np.median(applied["ended"][applied["version"] == version]) for version in versions]


def time_by_cause(run: Run, first: int, last: int) -> dict[str, float]:
    def turn(batch: np.void) -> Turn:
        began, offered = batch["began"], batch["offered"]
        due = offered if run.setup.real_rows else began + run.setup.compute_ms / 1000
        return Turn(
            began, due, offered, batch["ended"], None if batch["version"] == MISSED else batch["version"]
        )

    trainers = [[*map(turn, run.board.finished(trainer))] for trainer in run.board.present()]
    return account(trainers, *_version_times(run.board, (first, last)))


def time_versions(run: Run) -> dict[str, Any]:
    """`full_ms` is the time for one gradient from every trainer, so leaving trainers out gains nothing."""
    setup, first = run.setup, run.board.newest()
    last, began, cpu_before_s = first + setup.rounds, time.monotonic(), _cpu_s(run)
    run.wait_for_version(last)
    cpu_s, elapsed_s = _cpu_s(run) - cpu_before_s, time.monotonic() - began
    run.wait_until(lambda: run.board.settled() >= last, f"every trainer to go on from version {last}")

    gaps_ms, applied = version_gaps_ms(run.board, first, last), run.board.applied()
    counted = applied[(applied["version"] > first) & (applied["version"] <= last)]
    participation = len(counted) / setup.rounds / setup.trainers
    mean_batch = np.mean([setup.batch_of(trainer) for trainer in range(setup.trainers)])
    others_s = cpu_s.pop("machine") - cpu_s.total()
    figures = {
        "ms": round(float(gaps_ms.mean()), 1),
        "median_ms": round(float(np.median(gaps_ms)), 1),
        "max_ms": round(float(gaps_ms.max()), 1),
        "participation": round(participation, 3),
        "full_ms": round(float(gaps_ms.mean()) / participation, 1),
        "time_by_cause": time_by_cause(run, first, last),
        "cpu_ms_a_version": {role: round(1000 * s / setup.rounds) for role, s in sorted(cpu_s.items())},
        "others_cores": round(max(0.0, others_s) / elapsed_s, 1),  # spoils the run if it is large
    }
    if "stager" in cpu_s:
        figures["batch_fill"] = round(float(counted["samples"].mean() / mean_batch), 2)
    return figures


def _cpu_s(run: Run) -> Counter[str]:
    """Used so far by each role, with its children, and by the whole machine."""
    times = psutil.cpu_times()
    used = Counter(machine=times.user + times.nice + times.system + times.irq + times.softirq + times.steal)
    for name, pid in run.pids().items():
        with suppress(psutil.NoSuchProcess):
            parent = psutil.Process(pid)
            for process in parent, *parent.children():
                used[name.rpartition("-")[0]] += sum(process.cpu_times()[:2])
    return used
