"""Which buffers are averaged, and what becomes of a change to the others."""

import copy
import io

import pytest
import torch
from torch import nn, optim
from torch.ao import quantization

from headrace import HeadraceError, RunningNorm
from headrace.core.monitoring.measures import Measures, pool
from headrace.core.stored.records import Decision
from headrace.trainer.state.replica import TorchReplica
from tests.trainer.test_replica import gradient

pytestmark = pytest.mark.filterwarnings("ignore")


def replica_of(model, *names, how="mean"):
    averaged = dict.fromkeys(names, how)
    return TorchReplica(model, optim.SGD(model.parameters(), 0.1), averaged_buffers=averaged)


class OwnNorm(nn.BatchNorm1d):
    pass


LAYERS = {
    "batch norm": lambda: nn.BatchNorm1d(4),
    "a subclass": lambda: OwnNorm(4),
    "instance norm": lambda: nn.InstanceNorm1d(4, track_running_stats=True),
    "running norm": lambda: RunningNorm(4),
    "scripted running norm": lambda: torch.jit.script(RunningNorm(4)),
    "spectral norm": lambda: nn.utils.parametrizations.spectral_norm(nn.Linear(4, 4)),
    "older spectral norm": lambda: nn.utils.spectral_norm(nn.Linear(4, 4)),
    "observer": quantization.HistogramObserver,
    "fake quantization": quantization.FakeQuantize,
}


@pytest.mark.parametrize("layer", LAYERS)
def test_a_known_layers_statistics_move_as_in_plain_pytorch(layer):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), LAYERS[layer]())
    plain, replica = copy.deepcopy(model), replica_of(model)
    alone = optim.SGD(plain.parameters(), 0.1)
    for x in torch.randn(3, 2, 4, 4, generator=torch.Generator().manual_seed(0)):
        before, mean = replica.digest(), gradient(model, replica, x) / 2
        assert replica.digest() == before
        replica.apply(mean, 0.0, 0, Decision(1, maxima=replica.state.buffers.new_records()))
        replica.refuse_unshared_change()
        alone.zero_grad()
        plain(x).square().mean().backward()
        alone.step()
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), rtol=1e-4, atol=1e-4)
    model(10 * x)
    with pytest.raises(HeadraceError, match=r"The statistic 1\..*model\.eval"):
        replica.refuse_unshared_change()


@pytest.mark.parametrize("change", [lambda m: m.level.add_(1), lambda m: setattr(m, "level", m.level + 1)])
def test_a_buffer_of_the_scripts_own_is_like_a_weight_even_on_a_known_layer(change):
    model = nn.Sequential(nn.BatchNorm1d(4))
    bare = replica_of(copy.deepcopy(model))
    model[0].register_buffer("level", torch.zeros(1000))
    replica = replica_of(model)
    before = replica.digest()
    change(model[0])
    assert replica.spec.elements == bare.spec.elements and replica.digest() != before
    with pytest.raises(HeadraceError, match=r"averaged_buffers=\{'0\.level': 'mean'\}.*after_step"):
        replica.refuse_scripts_change()


def test_a_quantizers_switch_is_no_statistic():
    replica = replica_of(model := nn.Sequential(nn.Linear(4, 4), quantization.FakeQuantize()))
    before = replica.digest()
    model.apply(quantization.disable_observer)
    assert replica.digest() != before


def with_levels():
    model = nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4))
    for layer in model:
        layer.register_buffer("level", torch.randn(()))
    return model


def test_a_run_may_be_resumed_with_other_statistics_but_its_trainers_must_agree():
    replicas = [replica_of(with_levels(), *names) for names in ([], ["0.level"], ["1.level"], ["*.level"])]
    assert [each.spec.elements - replicas[0].spec.elements for each in replicas] == [0, 4, 4, 8]
    assert len({each.spec.fingerprint for each in replicas}) == 4
    for later in replicas[1:]:
        later.load(replicas[0].save())
        assert later.spec.could_succeed(replicas[0].spec) and later.digest() == replicas[0].digest()
    assert replica_of(torch.compile(with_levels()), "0.level").spec == replicas[1].spec


def test_a_wrong_name_is_refused_with_the_right_ones():
    with pytest.raises(ValueError, match=r"'level'.*\['0.level', '1.level'\]"):
        replica_of(with_levels(), "level")


@pytest.mark.parametrize("named", ["0.level", ["0.level"], {"0.level": "sum"}, {"0.level": None}])
def test_a_buffer_is_refused_unless_its_reduction_is_named(named):
    with pytest.raises(TypeError, match='"mean", "max" or "min"'):
        TorchReplica(model := with_levels(), optim.SGD(model.parameters()), averaged_buffers=named)


def test_trainers_must_agree_on_one_reduction_for_each_buffer():
    hows = "mean", "max", "min"
    assert len({replica_of(with_levels(), "0.level", how=how).spec.fingerprint for how in hows}) == 3
    named = {"*": "mean", "1.level": "max"}
    with pytest.raises(ValueError, match=r"1\.level two reductions"):
        TorchReplica(model := with_levels(), optim.SGD(model.parameters()), averaged_buffers=named)


def train_together(models, replicas, inputs):
    """One version, to which each replica gives the gradient of its own input."""
    mean = sum(gradient(*each) for each in zip(models, replicas, inputs, strict=True)) / (2 * len(models))
    maxima = pool(Measures(maxima=each.state.buffers.new_records()) for each in replicas) or Measures()
    for replica in replicas:
        replica.apply(mean, 0.0, 0, Decision(1, maxima=maxima.maxima))
    assert len({replica.digest() for replica in replicas}) == 1


@pytest.mark.parametrize("is_running", [True, False])
@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16, torch.int64, torch.uint8])
@pytest.mark.parametrize("how", ["max", "min"])
def test_a_maximum_or_a_minimum_is_that_of_all_trainers_batches(how, dtype, is_running):
    ends = (
        (-torch.inf, torch.inf)
        if dtype.is_floating_point
        else (torch.iinfo(dtype).min, torch.iinfo(dtype).max)
    )
    first, extreme = (ends[0], torch.amax) if how == "max" else (ends[1], torch.amin)

    def note(layer, inputs):
        seen = [*inputs[0].to(dtype), layer.peak[0]] if is_running else [*inputs[0].to(dtype)]
        layer.peak[0] = extreme(torch.stack(seen), 0)

    models = [nn.Linear(4, 4) for _ in range(3)]
    for model in models:
        model.load_state_dict(models[0].state_dict(), strict=False)
        model.register_buffer("peak", torch.full((2, 4), first, dtype=dtype))
        model.register_forward_pre_hook(note)
    replicas = [replica_of(model, "peak", how=how) for model in models]
    inputs = torch.randint(6, (8, 3, 2, 4), generator=torch.Generator().manual_seed(0)).float()
    for version, each in enumerate(inputs):
        train_together(models, replicas, each)
        expected = extreme(inputs[0 if is_running else version : version + 1], (0, 1, 2))
        assert models[1].peak.tolist() == [expected.tolist(), [first] * 4]


def test_a_quantizers_range_is_that_of_all_trainers_batches():
    first = nn.Sequential(quantization.MinMaxObserver(), nn.Linear(4, 4))
    models, inputs = [first, copy.deepcopy(first)], torch.arange(16.0).view(2, 2, 4)
    train_together(models, [*map(replica_of, models)], inputs)
    assert (first[0].min_val, first[0].max_val) == (0, 15)


def test_running_norm_refuses_a_complex_field():
    with pytest.raises(ValueError, match="real and imaginary parts"):
        RunningNorm(2)(torch.ones(3, 2, dtype=torch.complex64))


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.bfloat16])
@pytest.mark.parametrize("by", ["moments", "range"])
def test_a_running_norm_is_the_same_when_it_is_scripted_traced_or_exported(by, dtype):
    class Surrogate(nn.Module):
        def __init__(self):
            super().__init__()
            self.norm, self.net = RunningNorm(2, by=by), nn.Conv1d(2, 2, 1)

        def forward(self, x):
            return self.norm.inverse(self.net(self.norm(x)))

    model, (first, x) = Surrogate().to(dtype), 50 * torch.randn(2, 3, 2, 5).to(dtype)
    torch.jit.save(torch.jit.script(model), file := io.BytesIO())
    scripted = torch.jit.load(io.BytesIO(file.getvalue()))
    assert torch.equal(scripted(first.requires_grad_()), model(first))
    torch.testing.assert_close(scripted.state_dict(), model.eval().state_dict(), rtol=0, atol=0)
    for other in scripted.eval(), torch.jit.trace(model, x), torch.export.export(model, (x,)).module():
        torch.testing.assert_close(other(x), model(x))
