"""A repeat is a second computation only if it starts from the agreed state, and so must any step (I3).

The simulator has its own replica, so this needs the real one.
"""

import ctypes
from contextlib import suppress

import numpy as np
import pytest
import torch

from headrace.core.stored.records import Decision
from headrace.trainer.interfaces import StateChanged
from headrace.trainer.optimizer import rules
from headrace.trainer.state.replica import TorchReplica
from tests.needs import needs_pytorch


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


@pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2")
@pytest.mark.parametrize("is_used", [False, True])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_no_update_builds_on_a_moment_that_the_memory_has_changed(is_damaged, is_used):
    needs_pytorch("2.8", "A tripwire")
    model, is_applied = torch.nn.Linear(1024, 1024), False
    replica = TorchReplica(model, optimizer := torch.optim.Adam(model.parameters(), fused=True))
    mean = np.ones(replica.spec.elements, "f4")
    for _ in range(2):
        replica.keep_copy()
        replica.apply(mean, 1.0)
        held = replica.digest()
    address = torch._C._data_address(optimizer.state[model.weight]["exp_avg"])  # which trips no wire
    ctypes.c_uint8.from_address(address).value ^= is_damaged
    assert replica.check_before_step() == held
    mean[-2] = is_used
    replica.keep_copy()
    with suppress(StateChanged):
        replica.apply(mean, 1.0)
        is_applied = True
    assert is_applied != is_damaged
