"""When each puppet had its gradient and was told of each version, and the figures that follow from that.

All processes share the board's memory and one clock. Nothing here looks inside a keeper, so the figures mean
the same however the leader does its work.
"""

import mmap
import time
from typing import Any

import numpy as np

from benchmarks.control.puppets import BATCH, StagerPuppet

MOST_VERSIONS = 4096
MOMENTS = np.dtype([("gradient_at", "f8"), ("told_at", "f8"), ("row", "i8")])
PHASES = ("gradients", "deciding", "telling", "passing_down")


class Board:
    """Make it before the puppets' processes are forked. A moment is 0 until it has come."""

    def __init__(self, stagers: int) -> None:
        def shared(dtype: np.dtype, columns: int) -> np.ndarray:
            memory = mmap.mmap(-1, MOST_VERSIONS * columns * dtype.itemsize)
            return np.frombuffer(memory, dtype).reshape(MOST_VERSIONS, columns)

        moments = shared(MOMENTS, stagers)
        self.stagers = stagers
        self.gradient_at = moments["gradient_at"]  # by the version that it is for, and the stager
        self.told_at = moments["told_at"]  # of that version, or of a later one
        self.row = moments["row"]  # in which the stager then was
        self.gradients = shared(np.dtype("i8"), 1)[:, 0]  # how many are in each version

    def latest(self) -> int:
        return int(np.flatnonzero(self.gradients).max(initial=0))

    def made_at(self, version: int) -> float:
        """When the first stager was told."""
        return float(self.told_at[version].min(where=self.told_at[version] > 0, initial=np.inf))

    def made_between(self, since: float, until: float) -> list[int]:
        return [int(v) for v in np.flatnonzero(self.gradients) if since < self.made_at(v) <= until]

    def phases_ms(self, version: int) -> np.ndarray:
        """The lengths of `PHASES`. Those run from the first gradient to the last, and then until the first
        row, the last row and the last stager are told. A row is told when any of its members is.

        Of a version with n gradients, the last is the nth to be ready. So leaving some out gains nothing.
        """
        ready = np.sort(self.gradient_at[version][self.gradient_at[version] > 0])
        told, row = self.told_at[version], self.row[version]
        rows = [told[row == each].min() for each in np.unique(row)]
        return 1e3 * np.diff([ready[0], ready[self.gradients[version] - 1], min(rows), max(rows), told.max()])

    def figures(self, versions: list[int]) -> dict[str, Any]:
        """Every stager must have been told of all these."""
        phases = np.array([self.phases_ms(version) for version in versions])
        tails = phases[:, PHASES.index("deciding")] + phases[:, PHASES.index("telling")]
        gaps = np.diff([self.made_at(version) for version in versions])
        return {
            "tail_ms": round(float(np.median(tails)), 2),
            "mean_tail_ms": round(float(tails.mean()), 1),
            "worst_tail_ms": round(float(tails.max()), 1),
            "phases_ms": dict(zip(PHASES, np.median(phases, 0).round(1).tolist(), strict=True)),
            "version_ms": round(1e3 * float(gaps.mean())),
            "counted": round(float(self.gradients[versions].mean()) / self.stagers, 3),
        }


class TimedPuppet(StagerPuppet):
    def __init__(self, *place: Any, board: Board, compute_s: float) -> None:
        super().__init__(*place, compute_s=compute_s, round_s=compute_s)
        self._board = board

    def on_version(self, before: int) -> None:
        board, view, now = self._board, self.view, time.monotonic()
        for version in range(before + 1, view.version + 1):
            board.row[version, self.number] = view.group
            board.told_at[version, self.number] = now
        board.gradients[view.version] = view.assignment.decision.samples // BATCH

    def on_gradient(self) -> None:
        self._board.gradient_at[self.view.version + 1, self.number] = time.monotonic()
