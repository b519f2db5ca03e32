"""When a batch does not count, what was done to the buffers for it goes back, but a lasting change stays."""

import copy
import io
import pickle

import pytest
import torch
from torch import nn, optim
from torch._dynamo.testing import CompileCounter
from torch.utils.checkpoint import checkpoint

from headrace.trainer.state.replica import TorchReplica

X = torch.arange(8.0).view(4, 2)


class Counting(nn.Module):
    def __init__(self):
        super().__init__()
        self.net = nn.Sequential(nn.BatchNorm1d(2), nn.Linear(2, 1))
        self.register_buffer("seen", torch.zeros(2))
        self.register_buffer("level", torch.zeros(()))
        self.register_buffer("wave", torch.zeros(2, dtype=torch.complex64))
        self.register_buffer("is_fitted", torch.tensor(False))

    def forward(self, x):
        self.seen = self.seen + len(x)
        return self.net(x - self.level)


def lose_a_batch(replica, loop):
    """Returns whether it would have had to be computed again in any case."""
    replica.passes.switch(True)
    loop()
    replica.passes.switch(False)
    is_redone = replica.end_batch(is_stepped=True)
    replica.discard()
    return is_redone


def replica_of(model):
    return TorchReplica(model, optim.SGD(model.parameters(), 0.01))


@pytest.mark.parametrize("passes_before", [0, 1, 2])
@pytest.mark.parametrize("call", ["plainly", "checkpointed", "compiled"])
def test_a_scripts_change_stays_wherever_it_comes_among_the_passes(passes_before, call):
    model = Counting()
    whole = torch.compile(model, backend="eager") if call == "compiled" else model
    replica, norm = replica_of(whole), model.net[0]
    digest = replica.digest()

    def loop():
        for number in range(3):
            if number == passes_before:
                model.level.data.fill_(3)
                model.seen[1] = 100
                model.wave = model.wave + 1j
                model.is_fitted.fill_(True)
                norm.running_var.data.fill_(7)
            if number < 2:
                y = checkpoint(whole, X, use_reentrant=False) if call == "checkpointed" else whole(X)
                y.sum().backward()

    lose_a_batch(replica, loop)
    assert [lose_a_batch(replica, lambda: whole(X)) for _ in range(2)] == [True, False]
    assert (model.level, model.seen.tolist(), model.wave.tolist()) == (3, [0, 100], [1j, 1j])
    assert model.is_fitted and norm.running_var.tolist() == [7, 7]
    assert not norm.num_batches_tracked and not norm.running_mean.any() and replica.digest() == digest


def test_a_change_stays_though_the_pass_is_compiled_whole_and_once():
    model, counter = Counting(), CompileCounter()
    replica, compiled = replica_of(model), torch.compile(model, backend=counter, fullgraph=True)
    for level in range(1, 4):
        lose_a_batch(replica, lambda level=level: (model.level.fill_(level), compiled(X)))
        assert lose_a_batch(replica, lambda: compiled(X))
        assert model.level == level and not model.seen.any() and not model.net[0].num_batches_tracked
    assert counter.frame_count == 1


def test_a_change_that_the_script_makes_for_every_batch_goes_back_with_each():
    replica = replica_of(model := Counting())
    for amount in (3, 0, 2, 2):
        assert not lose_a_batch(replica, lambda amount=amount: (model.level.add_(amount), model(X)))
        assert model.level == 0


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
def test_what_is_made_from_a_watched_model_has_no_trace_of_the_watch():
    replica = replica_of(model := Counting().net)
    calls = []

    def loop():
        best = copy.deepcopy(model)
        assert not any(layer._forward_hooks or layer._forward_pre_hooks for layer in best.modules())
        assert b"headrace" not in pickle.dumps(model)  # or it could be loaded only where that is installed
        assert torch.equal(torch.jit.script(model)(X), best(X))
        torch.export.export(model, (X,), strict=True)
        with model.register_forward_hook(lambda *_: calls.append(1)):
            copy.deepcopy(model)(X)

    lose_a_batch(replica, loop)
    assert calls == [1]  # the script's own hooks are copied as ever


def test_a_watched_model_can_be_copied_saved_and_transformed():
    replica = replica_of(model := Counting().eval())

    def loop():
        copy.deepcopy(model)(X)
        torch.save(model, io.BytesIO())
        torch.func.jacrev(model.net)(X)
        torch.func.functional_call(model, {"level": torch.tensor(9.0)}, X)
        with torch.inference_mode():
            model.net(X)

    lose_a_batch(replica, loop)
    assert not lose_a_batch(replica, lambda: model(X))
    assert model.level == 0 and not model.seen.any()
    assert not any(layer._forward_hooks or layer._forward_pre_hooks for layer in model.modules())
