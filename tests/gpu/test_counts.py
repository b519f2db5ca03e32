"""What a step asks of a GPU, counted with none: launches, waits, and the bytes that kernels move."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from headrace.core.messages import Attach
from headrace.core.native import int8
from headrace.core.stored.records import Decision
from headrace.protocol.replica.session import TrainerSession
from headrace.stager.training.trainers import _models
from headrace.trainer.cuda import fast, gpu, pinning, writer
from headrace.trainer.cuda.int8 import DeviceBlocks
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.team.digest import team_digest
from tests.protocol.test_session import MODEL

META, CPU = torch.device("meta"), torch.device("cpu")


@pytest.fixture
def device():
    return CPU


class Launches(TorchDispatchMode):
    """Nothing is taken to stay in a cache."""

    count = nbytes = 0

    def __torch_dispatch__(self, operator, types, args=(), kwargs=None):
        result = operator(*args, **kwargs or {})
        if not (operator.is_view or "empty" in operator.__name__):
            read = {id(each): each for each in tree_leaves((args, kwargs))}.values()
            self.nbytes += sum(each.nbytes for each in (*read, *tree_leaves(result)) if torch.is_tensor(each))
            self.count += 1
        return result


class Waits(TorchFunctionMode):
    """Reads by the host of tensors that would be on the device, and copies to those that block."""

    def __init__(self, held):
        self.count, self._held = 0, {each.untyped_storage()._cdata: each for each in held}

    def __torch_function__(self, function, types, args=(), kwargs=None):
        name, result = function.__name__, function(*args, **kwargs or {})
        tensors = [each for each in tree_leaves(args) if torch.is_tensor(each)]
        held = [each.untyped_storage()._cdata in self._held for each in tensors]
        if name == "cat" and any(held):
            self._held[result.untyped_storage()._cdata] = result
        elif name in ("cpu", "copy_", "tolist", "__float__") and sum(held) == 1:
            self.count += not (kwargs or {}).get("non_blocking")
            return result.clone() if name == "cpu" else result
        return result


@pytest.mark.parametrize(("setting", "waits"), [("0", 18 * 12), ("1", 6)])
def test_the_waits_of_a_step_for_18_layers_of_batch_norm(as_a_gpu, monkeypatch, setting, waits):
    monkeypatch.setenv(fast.VARIABLE, setting)
    model = nn.Sequential(*(nn.BatchNorm1d(4) for _ in range(18)))
    replica = TorchReplica(model, optim.SGD(model.parameters(), 0.1))
    vector = np.zeros(replica.spec.elements, "f4")
    with Waits(model.buffers()) as counted:
        replica.refuse_unshared_change()
        model(torch.randn(3, 4)).sum().backward()
        replica.write_gradient(vector, 3)
        replica.apply(vector, 1.0)
    assert counted.count == waits


@pytest.mark.parametrize(("setting", "groups", "waits"), [("0", 32, 16), ("1", 9, 1)])
def test_the_groups_that_hooks_send_and_the_waits_for_a_mean_that_is_applied_twice(
    as_a_gpu, monkeypatch, setting, groups, waits
):
    """A sixteenth of the sizes of a transformer of 34 M parameters."""
    monkeypatch.setenv(fast.VARIABLE, setting)
    for module, name in (writer, "GROUP_VALUES"), (writer, "LEAST_SENT_VALUES"), (pinning, "TRACT_BYTES"):
        monkeypatch.setattr(module, name, getattr(module, name) // 16)
    model = nn.Sequential(*(nn.Linear(256, 256, bias=False) for _ in range(32)))
    replica, calls = TorchReplica(model, optim.SGD(model.parameters(), 0.1)), Counter()
    vector, announced = np.zeros(replica.spec.elements, "f4"), []
    replica.device.pinning._memory = vector.view("u1")
    monkeypatch.setattr(pinning.Pinning, "_pin", lambda *_: None)
    monkeypatch.setattr(torch.cpu.Event, "synchronize", lambda _: calls.update(["wait"]))
    for _ in range(2):  # the first gradient is only a probe
        replica.discard()
        replica.begin_gradient(SimpleNamespace(slot=lambda: (vector, 1), written=announced.append))
        model(torch.randn(1, 256)).sum().backward()
        sent = len(announced)
        assert replica.write_gradient(vector, 1) and replica.gradient_stands()
        by_hooks, announced[:] = sent, []
    assert by_hooks == groups
    replica.keep_copy()
    calls.clear()
    wire, arriving = replica._gradients.wire, replica._gradients._arriving
    with Waits([wire, arriving._room if arriving else wire]) as counted:
        replica.apply(vector, 1.0, 0, decision := Decision(1))
        replica.repeat(vector, 1.0, decision)
    assert counted.count + calls["wait"] == waits


def test_with_kernels_each_of_these_is_one_launch_however_many_tensors_there_are(monkeypatch):
    calls = Counter()

    class Kernels:
        def __getattr__(self, name):
            return lambda tensors, *_: calls.update([name]) or answer[: len(tensors)]

    answer, state = torch.zeros(300, dtype=torch.int64), [torch.ones(5, 7) for _ in range(300)]
    monkeypatch.setattr(fast, "kernels_for", lambda _: Kernels())
    digester, blocks, flat = gpu.Digester(CPU), DeviceBlocks(CPU), torch.ones(1 << 20)
    team_digest(state, lambda _, own: [own])  # which makes its keys
    calls.clear()
    with Launches() as others, Waits([answer]) as waits:
        digester.digest(state)
        team_digest(state, lambda _, own: [own])
        blocks.pack(flat, flat, 0)
        blocks.widen(flat, flat)
    assert calls == dict.fromkeys(["row_sums", "keyed_sums", "pack", "widen"], 1)
    assert (others.count, waits.count) == (1, 2)  # that launch is a copy of the sums


def test_without_kernels_the_bytes_moved_for_each_value_of_100_million():
    count = 100_000_000 // int8.VALUES * int8.VALUES
    flat, blocks, digester = torch.empty(count, device=META), DeviceBlocks(META), gpu.Digester(META)
    packed = flat.new_empty(count // int8.VALUES * int8.ELEMENTS, dtype=torch.int32)
    for work, most_bytes, most_launches in [
        (lambda: digester._sums_of([flat], torch.int32), 33, 25),
        (lambda: blocks.pack(flat, packed, 0), 235, 2000),
        (lambda: blocks.widen(packed, flat), 26, 120),
    ]:
        with Launches() as launches:
            work()
        assert 4 < launches.nbytes / count <= most_bytes and launches.count <= most_launches


@pytest.mark.parametrize("pins", [False, True])
def test_a_stager_budgets_a_spare_state_for_a_cpu_that_hears_of_means_and_none_for_a_gpu(pins):
    session = TrainerSession(Attach(1, "", MODEL, 0, 7, 0, pins=pins, hears_means=True), Random(0), 0.0)
    assert _models(session, [session]).stepping_ahead == (not pins)
