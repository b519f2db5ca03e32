"""For faults that someone else injects, on separate machines: aiming at a commit, and timing recovery.

Only these figures use wall clocks, so they are as good as the clocks' agreement. No check depends on them.
"""

import time
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import psutil

import headrace
from observer import records
from observer.history import History
from observer.workload import records_directory

COMMIT_PATIENCE_S = 6.0
FOR_THE_OTHERS_S = 0.03  # so that every keeper's machine has seen the commit before any stands still


def freeze_at_commit(run: Path, pid: int) -> bool:
    """Stop a keeper and its etcd as the next commit shows, so that a slow power switch finds them there."""
    keeper = psutil.Process(pid)
    processes = [keeper, *keeper.children()]
    recorder = records.Recorder(records_directory(), "watch", "commit")
    before = headrace.status(run)["committed"]
    end = time.monotonic() + COMMIT_PATIENCE_S
    while (committed := headrace.status(run)["committed"]) <= before:
        if time.monotonic() > end:
            return False
        time.sleep(0.003)
    time.sleep(FOR_THE_OTHERS_S)
    for process in processes:
        process.suspend()
    recorder.write(records.SawCommit(committed))
    return True


def recoveries(history: History, faults: list[dict]) -> Iterator[dict]:
    """Each fault has `fault`, `start` and `end`, in Unix time. Its aftermath lasts until the next starts."""
    firsts: dict[int, float] = {}
    applied: dict[str, list[float]] = {}
    for _, moved in history.of(records.Moved):
        if moved.how == "update":
            firsts[moved.version] = min(moved.time, firsts.get(moved.version, moved.time))
    for process, stepped in history.of(records.Stepped):
        if stepped.status == "applied":
            applied.setdefault(process.started.name, []).append(stepped.time)
    times = sorted(firsts.values())
    horizons = [fault["start"] for fault in faults[1:]] + times[-1:]
    for fault, horizon in zip(faults, horizons, strict=True):
        start, end = fault["start"], fault["end"]
        during = [when for when in times if start < when < end]
        waits = [_wait_s(moments, end, horizon) for moments in applied.values()]
        yield {
            "fault": fault["fault"],
            "lasted_s": round(end - start, 1),
            "versions_during": len(during),
            "longest_gap_during_s": round(max(b - a for a, b in pairwise([start, *during, end])), 2),
            "next_version_s": _wait_s(times, end, horizon),
            "every_trainer_s": None if None in waits else max(waits),
        }


def _wait_s(moments: list[float], since: float, horizon: float) -> float | None:
    return min((round(when - since, 2) for when in moments if since < when <= horizon), default=None)
