"""Aims pauses at the phases of a round, and reads off the board what they cost everybody else.

A pause counts for the phase in which it *landed*, as the board shows once the victim is frozen.
"""

import random
import time
from collections import Counter
from dataclasses import dataclass

import numpy as np
import psutil

from benchmarks.harness.records import sleep_until
from benchmarks.rounds.paced import APPLYING, COMPUTE_S, COMPUTING, EXCHANGING

PAUSE_S = 2.0
AFTERMATH_S = 1.0  # the victim's return may cost the others something too
AIM_PATIENCE_S = 1.0
# How long after a phase begins a pause may be sent, for it to land anywhere within.
PHASES = {"computing": 0.9 * COMPUTE_S, "offering": 0.002, "reducing": 0.008, "applying": 0.002}


@dataclass
class Pause:
    began: float
    phase: str = ""
    spared: int | None = None  # the trainer that was itself paused
    case: str = ""


class Pauser:
    def __init__(self, board: np.ndarray) -> None:
        self.random = random.Random(0)
        self._board = board

    def pause(self, pids: list[int], trainer: int, earlier: list[Pause]) -> Pause:
        """Freeze processes and their children, in that phase of `trainer`'s which has had fewest pauses."""
        parents = [psutil.Process(pid) for pid in pids]
        processes = parents + [child for parent in parents for child in parent.children(recursive=True)]
        landed = Counter(pause.phase for pause in earlier)
        self._aim(trainer, min(PHASES, key=landed.__getitem__))
        try:
            for process in processes:
                process.suspend()
            pause = Pause(time.monotonic(), self._phase(trainer))
            sleep_until(pause.began + PAUSE_S)
        finally:
            for process in processes:
                process.resume()
        return pause

    def _aim(self, trainer: int, phase: str) -> None:
        give_up_at, before = time.monotonic() + AIM_PATIENCE_S, phase
        while time.monotonic() < give_up_at:
            now = self._phase(trainer)
            if now == phase != before:
                return time.sleep(self.random.uniform(0, PHASES[phase]))
            before = now
            time.sleep(0.0002)

    def _phase(self, trainer: int) -> str:
        """It is offering while others still compute, and reducing once all are waiting for the sum."""
        phases, versions = self._board["phase"].copy(), self._board["version"].copy()
        if phases[trainer] == EXCHANGING:
            awaited = (phases == COMPUTING) & (versions == versions[trainer])
            return "offering" if awaited.any() else "reducing"
        return "applying" if phases[trainer] == APPLYING else "computing"


def gaps_ms(board: np.ndarray, start: float, stop: float, spared: int | None = None) -> np.ndarray:
    """Every wait of every trainer for its next version, as far as it overlaps that time."""
    gaps = []
    for trainer, reached_at in enumerate(board["reached_at"]):
        if trainer != spared:
            times = np.append(np.sort(reached_at[reached_at > 0]), time.monotonic())
            gaps.append(np.diff(times)[(times[1:] > start) & (times[:-1] < stop)])
    return 1000 * np.concatenate(gaps)


def added_ms(board: np.ndarray, pause: Pause, usual_ms: float) -> float:
    stop = pause.began + PAUSE_S + AFTERMATH_S
    return float(gaps_ms(board, pause.began, stop, pause.spared).max()) - usual_ms


def fresh_per_s(board: np.ndarray, start: float, stop: float) -> float:
    within = (board["reached_at"] > start) & (board["reached_at"] <= stop)
    return float(board["fresh"][within].sum()) / (stop - start)


def weights_agree(board: np.ndarray) -> bool:
    digests = board["digest"][:, 1:]
    return bool(((digests == 0) | (digests == digests.max(axis=0))).all())
