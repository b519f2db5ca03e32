"""A light rank blows up a sixth of the way in, and puts NaN from then on.

Rank 2 has NaN in one cell all along, as for land, which the script masks. Its samples are sound. The share
that is lost is of the sound samples that were either used or dropped as `non_finite`.
"""

import sys
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import torch

import headrace
from benchmarks.failures import peak
from benchmarks.harness import rank, trainer
from benchmarks.harness.evidence import join
from benchmarks.harness.faults import Strike
from benchmarks.harness.model import Learner
from benchmarks.harness.records import Desk
from benchmarks.harness.samples import Keys, key_part
from benchmarks.harness.workload import Workload

MOST = {"nan_sound_lost": 0.01, "nan_rank_unnamed": False, "nan_replayed": 0}
BAD_RANK, LAND_RANK = 3, 2
# The harness's bytes are random, and would hold NaN if they were floats.
KINDS = [
    {"name": "tiles", "share": 1.0, "fields": [{"name": "field", "dtype": "int32", "shape": [2, 16, 16]}]}
]


def first_bad_step(workload: Workload) -> int:
    return workload.steps // 6


class BlowingUp(headrace.Producer):
    bad_from: int

    def put(self, step: int, **fields: Any) -> Any:
        depth = np.ones((len(fields["field"]), 2), np.float32)
        depth[:, 0] = np.nan if self.rank == LAND_RANK else 1
        depth[:, 1] = np.nan if self.rank == BAD_RANK and step >= self.bad_from else 1
        return super().put(step, depth=depth, **fields)


class Masking(Learner):
    water: torch.Tensor  # of the latest batch

    def backward(self) -> torch.Tensor:
        loss, scale = super().backward(), self.water.mean()
        for parameter in self.model.parameters():
            parameter.grad.mul_(scale)
        return loss * scale


def _unpack(batch: Any, workload: Workload, unpack: Any = trainer.unpack) -> list[trainer.Part]:
    Masking.water = batch.kinds["tiles"]["depth"][:, 1]
    return unpack(batch, workload)


def measure(directory: Path) -> dict[str, Any]:
    said = [""]

    def is_named(run: "headrace.LocalRun") -> bool:
        said[0] = peak.said_by(run)
        return f"rank {BAD_RANK} puts NaN" in said[0] and f"rank {LAND_RANK}" not in said[0]

    def story(run: "headrace.LocalRun", closes_at: float) -> list[Strike]:
        said.append(peak.comes_by(closes_at, lambda: is_named(run)))
        return []

    evidence = peak.play(directory, story, __name__, {"kinds": KINDS}, rank=__name__)

    def is_bad(keys: Keys) -> Any:
        is_late = key_part(keys, "step") >= first_bad_step(evidence.workload)
        return (key_part(keys, "rank") == BAD_RANK) & is_late

    lost, used = int((~is_bad(peak.dropped_as(evidence, "non_finite"))).sum()), len(evidence.claims.used)
    outcomes = Counter(offer.step.status for offer in evidence.offers if offer.step)
    return {
        "nan_sound_lost": round(lost / (lost + used), 4),
        "nan_rank_unnamed": not said[1],
        "nan_replayed": int(is_bad(join(offer.keys[~offer.fresh] for offer in evidence.offers)).sum()),
        "refused_share": round(outcomes["refused"] / outcomes.total(), 3),
        "sound_lost": lost,
        "used": used,
        "status_said": said[0],
        **peak.judged(evidence),
    }


if __name__ == "__main__":
    desk, name = Desk(Path(sys.argv[1])), sys.argv[2]
    if name.startswith("rank-"):
        rank.Producer, BlowingUp.bad_from = BlowingUp, first_bad_step(desk.workload())
        rank.simulate(desk, name)
    else:
        trainer.unpack = _unpack
        trainer.train(desk, name, learner_type=Masking)
