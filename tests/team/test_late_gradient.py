"""A team agrees on the fate of a gradient that it gives up unwritten."""

import pytest
import torch.distributed as dist

from headrace import HeadraceError
from tests.team.mixes import Mix
from tests.team.rig import Rig


def lose_the_link_before_two_steps(script):
    script.join()
    batches = script.batches()
    for status in "refused", "missed":
        script.trainer.backward(loss := script.loss(next(batches), counts=True))
        if status == "refused" and dist.get_rank() == 1:
            script.weight.grad.to_local()[0, 0] = float("nan")
        script.trainer._link.disconnect()
        assert script.trainer.step(loss).status == status
    batch = next(batches)
    script.trainer._link.disconnect()
    with pytest.raises(HeadraceError, match="No trained parameter has a gradient"):
        script.trainer.step(0.0)
    script.trainer.backward(loss := script.loss(batch, counts=True))
    assert script.trainer.step(loss).status == "missed"
    script.trainer.close()


def test_it_is_refused_for_all_if_one_teammates_part_is_not_finite(tmp_path):
    rig = Rig(tmp_path, Mix())
    with rig.running():
        team = rig.start("fsdp2", lose_the_link_before_two_steps)
        assert team.ends() == [0, 0], "\n".join(team.logs())
