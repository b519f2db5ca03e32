"""Runs workloads/failures.toml on this machine while a case strikes it."""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

import headrace
from benchmarks.harness.drive import RANK, Setting, run_workload
from benchmarks.harness.evidence import Evidence
from benchmarks.harness.faults import Strike
from benchmarks.harness.records import sleep_until
from benchmarks.harness.samples import Keys
from benchmarks.harness.workload import WORKLOADS, Workload, changed, load_workload
from check.judge.measured import failures

WORKLOAD = load_workload(WORKLOADS / "failures.toml")

Story = Callable[["headrace.LocalRun", float], list[Strike]]  # given when the window closes


class _Struck(Setting):
    def __init__(self, story: Story, trainer: list[str] | None, rank: str) -> None:
        self._story, self.trainer, self._rank = story, trainer, rank

    def place(self, name: str, argv: list[str]) -> list[str]:
        return [self._rank if [each] == RANK else each for each in argv]

    def play(self, workload: Workload, run: "headrace.LocalRun", opens_at: float) -> list[Strike]:
        sleep_until(opens_at + workload.seconds / 6)
        strikes = self._story(run, opens_at + workload.seconds)
        sleep_until(opens_at + workload.seconds)
        return strikes


def play(
    directory: Path, story: Story, trainer: str = "", changes: dict[str, Any] | None = None, rank: str = ""
) -> Evidence:
    """The story begins a sixth of the way in, and returns what it has killed or paused.

    `trainer` and `rank` are modules to run in place of the harness's. `changes` is laid out as the workload's
    file is.
    """
    setting = _Struck(story, [trainer] if trainer else None, rank or RANK[0])
    return run_workload(changed(WORKLOAD, changes or {}), directory, drain_s=10, setting=setting)


def judged(evidence: Evidence) -> dict[str, Any]:
    """The figures that every case has."""
    updates = [version for version in evidence.claims.versions if version.contributions]
    undone = sum(not version.survives for version in updates)
    return {"versions": len(updates), "versions_undone": undone, "failures": failures(evidence)}


def dropped_as(evidence: Evidence, *reasons: str) -> Keys:
    claims = evidence.claims
    places = [place for place, reason in enumerate(claims.reasons) if reason in reasons]
    return claims.dropped[np.isin(claims.dropped_for, places)]


def said_by(run: "headrace.LocalRun") -> str:
    """The verdict and the incidents, as `headrace status` has them."""
    verdict = headrace.overview(run.directory)["verdict"]
    return " ".join(each["sentence"] for each in (verdict, *verdict["incidents"]))


def comes_by(moment: float, condition: Callable[[], object]) -> bool:
    while not condition():
        if time.monotonic() > moment:
            return False
        time.sleep(0.2)
    return True
