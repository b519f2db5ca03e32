"""A repeat is a second computation only if it starts from the agreed state (I3).

The simulator has its own replica, so this needs the real one.
"""

from contextlib import suppress

import numpy as np
import pytest
import torch

from headrace.core.stored.records import Decision
from headrace.trainer.interfaces import StateChanged
from headrace.trainer.state.replica import TorchReplica


@pytest.mark.parametrize("is_damaged", [False, True])
def test_damage_from_before_the_copy_does_not_confirm_itself(is_damaged):
    model = torch.nn.Linear(2, 1)
    replica = TorchReplica(model, torch.optim.SGD(model.parameters(), lr=0.1))
    replica.start()
    mean, decision = np.ones(replica.spec.elements, "f4"), Decision(1, replica.digest())
    model.weight.data += is_damaged
    replica.keep_copy()
    replica.apply(mean, 1.0, 0, decision)
    first, second = replica.digest(), None
    with suppress(StateChanged):
        replica.repeat(mean, 1.0, decision)
        second = replica.digest()
    replica.close()
    assert second == (None if is_damaged else first)
