"""Every sample of one step of the heaviest rank gets its trainer killed, as for want of memory."""

import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

import headrace
from benchmarks.failures import peak
from benchmarks.harness import trainer
from benchmarks.harness.faults import Strike
from benchmarks.harness.model import Learner
from benchmarks.harness.records import Desk
from benchmarks.harness.samples import key_part
from benchmarks.harness.workload import Workload

MOST = {"poison_undone": 0, "poison_deaths": 4, "poison_unnamed": False}


def fatal_put(workload: Workload) -> tuple[int, int]:
    """Its rank and its step."""
    step = workload.steps // 6
    return int(workload.counts(step).sum(axis=1).argmax()), step


class Dying(Learner):
    is_doomed = False  # by the latest batch

    def backward(self) -> Any:
        if self.is_doomed:
            with (Path(sys.argv[1]) / "deaths").open("a") as file:
                print(sys.argv[2], time.monotonic(), file=file)
            os.kill(os.getpid(), signal.SIGKILL)
        return super().backward()


def _unpack(batch: Any, workload: Workload, unpack: Any = trainer.unpack) -> list[trainer.Part]:
    (rank, step), (tiles,) = fatal_put(workload), unpack(batch, workload)
    Dying.is_doomed = ((key_part(tiles.keys, "rank") == rank) & (key_part(tiles.keys, "step") == step)).any()
    return [tiles]


def measure(directory: Path) -> dict[str, Any]:
    (rank, step), said = fatal_put(peak.WORKLOAD), [""]
    (directory / "deaths").touch()

    def is_named(run: "headrace.LocalRun") -> bool:
        said[0] = peak.said_by(run)
        return f"rank {rank}'s of 'tiles' at step {step:,}" in said[0]

    def story(run: "headrace.LocalRun", closes_at: float) -> list[Strike]:
        said.append(peak.comes_by(closes_at, lambda: is_named(run)))
        return []

    evidence = peak.play(directory, story, __name__)
    deaths = [
        (name, float(at)) for name, at in map(str.split, (directory / "deaths").read_text().splitlines())
    ]
    evidence.strikes += [Strike("kill", [name], at, at) for name, at in deaths]
    fatal, judged = peak.dropped_as(evidence, "fatal", "fatal_put"), peak.judged(evidence)
    is_sound = (key_part(fatal, "rank") != rank) | (key_part(fatal, "step") != step)
    return {
        "poison_undone": judged["versions_undone"],
        "poison_deaths": len(deaths),
        "poison_unnamed": not said[1],
        "died_after_s": [round(at - deaths[0][1], 1) for _, at in deaths],
        "dropped_as_fatal": len(fatal),
        "sound_among_those": int(is_sound.sum()),
        "status_said": said[0],
        **judged,
    }


if __name__ == "__main__":
    trainer.unpack = _unpack
    trainer.train(Desk(Path(sys.argv[1])), sys.argv[2], learner_type=Dying)
