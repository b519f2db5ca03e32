"""With `step_ahead=True`, the array behind a parameter from `torch.from_numpy` stops following the model.

Promised: "The bits are the same", a view that the loop keeps follows each version, and anything else is refused.
Happens: after a step ahead the array has other values than its parameter, with no error. Without `step_ahead` they are equal.
Cause: trainer/shadow.py exchanges a tensor's memory with its shadow's unless PyTorch counts another holder of the
storage, and that count misses memory that PyTorch has only borrowed.
"""

import _tools as tools
import numpy as np
import torch

from headrace import HeadraceError
from tests.trainer.test_ahead import WIDTH, Rig, layers


def stale_versions(ahead):
    array = np.ones((WIDTH, WIDTH), "f4")

    def build():
        model = layers()
        model[0].weight = torch.nn.Parameter(torch.from_numpy(array))
        return model

    rig, stale = Rig(ahead, build), []
    rig.step(0)
    for version in range(1, 5):
        if ahead:
            rig.rest()
            rig.arrive(version, rig.mean(version))
        rig.step(version, token=version * ahead)
        stale += [version] * (not np.array_equal(array, rig.weight.detach().numpy()))
    return stale


def judge(_):
    if stale_versions(ahead=False):
        raise tools.CannotTell("the array does not follow without step_ahead either")
    try:
        stale = stale_versions(ahead=True)
    except HeadraceError as error:
        return False, f"refused: {error}"
    return bool(stale), f"the array differs from its parameter after steps {stale} of 4 (control: none)"


tools.main(judge)
