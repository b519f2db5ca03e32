"""Random mixes give plain PyTorch's weights, through a kill, a resume at another size and an export.

`HEADRACE_TEAM_MIXES=200` runs more of them.
"""

import os
import random

import pytest

from tests.team.mixes import LAYOUTS, Mix
from tests.team.rig import Rig

FIRST_FEW = [("fsdp3", "alone1"), ("alone1", "both4"), ("ddp2", "domain3")]


@pytest.mark.parametrize("seed", range(int(os.environ.get("HEADRACE_TEAM_MIXES", len(FIRST_FEW)))))
def test_a_mix_trains_as_plain_pytorch_does(tmp_path, seed, record_property):
    draw = random.Random(seed)
    first = draw.choice(LAYOUTS)
    second = draw.choice([layout for layout in LAYOUTS if layout[-1] != first[-1]])
    first, second = FIRST_FEW[seed] if seed < len(FIRST_FEW) else (first, second)
    rig = Rig(tmp_path, Mix.drawn(draw), stagers=draw.choice([1, 2]), checkpoint_every_s=1)
    with rig.running():
        victim, *others = teams = [rig.start(first) for _ in range(rig.stagers)]
        for team in teams:
            team.trains(5)
        victim.suffers(f"KILL-in-{draw.choice(['backward', 'update'])}", draw.randrange(int(first[-1])))
        assert all(victim.ends())
        (again := rig.start(first)).trains(5)
        rig.finish(again, *others)
    with rig.running():
        (resumed := rig.start(second)).trains(5)
        rig.finish(resumed)
    record_property("difference", rig.check_against_plain_pytorch())
