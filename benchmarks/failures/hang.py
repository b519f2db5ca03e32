"""Every trainer hangs in its backward pass. If that lasts, a person kills them.

The default of `wait_for_trainer_s` is half an hour, so it is the one setting that is changed.
"""

import os
import signal
import sys
import time
from pathlib import Path
from typing import Any

import torch

import headrace
from benchmarks.failures import peak
from benchmarks.harness.faults import Strike
from benchmarks.harness.model import Learner
from benchmarks.harness.records import Desk
from benchmarks.harness.trainer import train

MOST = {"hung_needs_person": False}
WAIT_S, PERSON_AFTER_S = 10.0, 30.0


class Hanging(Learner):
    def backward(self) -> torch.Tensor:
        if (Path(sys.argv[1]) / f"hang-{os.getpid()}").exists():
            time.sleep(3600)
        return super().backward()


def measure(directory: Path) -> dict[str, Any]:
    figures: dict[str, Any] = {}

    def story(run: "headrace.LocalRun", closes_at: float) -> list[Strike]:
        hung = {name: pid for name, pid in run.pids().items() if name.startswith("trainer")}
        for pid in hung.values():
            (directory / f"hang-{pid}").touch()
        began = time.monotonic()
        is_seen_to = peak.comes_by(began + PERSON_AFTER_S, lambda: not hung.items() & run.pids().items())
        figures.update(hung_needs_person=not is_seen_to, hung_s=round(time.monotonic() - began, 1))
        for _, pid in hung.items() & run.pids().items():
            os.kill(pid, signal.SIGKILL)
        return [Strike("kill", [*hung], began, time.monotonic())]

    evidence = peak.play(
        directory, story, __name__, {"settings": {"training": {"wait_for_trainer_s": WAIT_S}}}
    )
    return figures | peak.judged(evidence)


if __name__ == "__main__":
    train(Desk(Path(sys.argv[1])), sys.argv[2], learner_type=Hanging)
