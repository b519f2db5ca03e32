"""A check sees any change to the weights or the moments, whether or not PyTorch has counted it."""

import pytest
import torch
from torch import optim

from headrace.trainer import device
from tests.trainer.test_ahead import Rig, with_options

CHANGES = {
    "a weight's bit": lambda rig: rig.weight.data.view(torch.int32)[-1, -1].bitwise_xor_(1),
    "a moment in place": lambda rig: rig.moment.mul_(2),
    "a moment through .data": lambda rig: rig.moment.data.mul_(2),
    "a moment through NumPy": lambda rig: rig.moment.numpy().put(100, 7),
    "a moment's memory": lambda rig: setattr(rig.moment, "data", rig.moment * 2),
    "another moment": lambda rig: rig.optimizer.state[rig.weight].update(exp_avg=rig.moment * 2),
    "a count": lambda rig: rig.optimizer.state[rig.weight]["step"].data.add_(1),
    "no moments": lambda rig: rig.optimizer.state.clear(),
    "an update": lambda rig: rig.replica.apply(rig.mean(2), 0.5),
    "going back": lambda rig: rig.replica.put_back(),
}


def trained():
    rig = Rig(False, optimizer=with_options(optim.Adam, fused=True))
    rig.step(0)
    rig.replica.keep_copy()
    return rig, rig.step(1)


def whole_digest(rig):
    return device.digest(rig.replica.state.digested())


@pytest.mark.parametrize("change", CHANGES)
def test_a_check_sees(change):
    rig, held = trained()
    assert rig.replica.check_digest() == whole_digest(rig) == held
    CHANGES[change](rig)
    assert rig.replica.check_digest() == whole_digest(rig) != held
