"""One update makes the weights overflow. The script zeroes such gradients, so versions go on."""

import math
import subprocess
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

MOST = {"infinite_commits": 0, "overflow_untold": False}
AT_UPDATE = 40


class MistakenAdam(torch.optim.Adam):
    mistake: Path  # while this file is there, that update goes wrong

    def step(self) -> None:
        super().step()
        weight = self.param_groups[0]["params"][0]
        if self.state[weight]["step"] == AT_UPDATE and self.mistake.exists():
            weight.data.mul_(math.inf)


class Overflowing(Learner):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.optimizer = MistakenAdam(self.model.parameters(), lr=1e-3)

    def backward(self) -> torch.Tensor:
        loss = super().backward()
        for parameter in self.model.parameters():
            parameter.grad.nan_to_num_(0, 0, 0)
        return loss


def _exported(directory: Path, version: int) -> dict[str, torch.Tensor]:
    file = directory / "exported.pt"
    export = "headrace", "export", directory / "run", f"--version={version}", "-o", file
    subprocess.run([sys.executable, "-m", *export], check=True, stdout=subprocess.DEVNULL)
    return torch.load(file)


def measure(directory: Path) -> dict[str, Any]:
    (mistake := directory / "mistake").touch()
    said = [""]

    def is_told(run: "headrace.LocalRun") -> bool:
        said[0] = headrace.overview(run.directory)["verdict"]["sentence"]
        return "last finite checkpoint" in said[0] and "headrace retrain" in said[0]

    def story(run: "headrace.LocalRun", closes_at: float) -> list[Strike]:
        peak.comes_by(closes_at, lambda: run.status().get("version", 0) > AT_UPDATE + 1)
        time.sleep(1)  # for every trainer to have made that update
        mistake.unlink()
        said.append(peak.comes_by(closes_at, lambda: is_told(run)))
        return []

    evidence = peak.play(directory, story, __name__)
    states = (_exported(directory, version) for version in evidence.claims.commits)
    return {
        "infinite_commits": sum(
            not all(each.isfinite().all() for each in state.values()) for state in states
        ),
        "overflow_untold": not said[1],
        "status_said": said[0],
        **peak.judged(evidence),
    }


if __name__ == "__main__":
    MistakenAdam.mistake = Path(sys.argv[1]) / "mistake"
    train(Desk(Path(sys.argv[1])), sys.argv[2], learner_type=Overflowing)
