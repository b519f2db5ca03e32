"""Which buffers are averaged, and what becomes of a change to the others."""

import copy

import pytest
import torch
from torch import nn, optim
from torch.ao import quantization

from headrace import HeadraceError, RunningNorm
from headrace.core.stored.records import Decision
from headrace.trainer.state.replica import TorchReplica
from tests.trainer.test_replica import gradient

pytestmark = pytest.mark.filterwarnings("ignore")


def replica_of(model, *averaged):
    return TorchReplica(model, optim.SGD(model.parameters(), 0.1), averaged_buffers=averaged)


class OwnNorm(nn.BatchNorm1d):
    pass


LAYERS = {
    "batch norm": lambda: nn.BatchNorm1d(4),
    "a subclass": lambda: OwnNorm(4),
    "instance norm": lambda: nn.InstanceNorm1d(4, track_running_stats=True),
    "running norm": lambda: RunningNorm(4),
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
    with pytest.raises(HeadraceError, match=r"averaged_buffers=\['0\.level'\].*after_step"):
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
    with pytest.raises(TypeError, match="list of names"):
        TorchReplica(model := with_levels(), optim.SGD(model.parameters()), averaged_buffers="0.level")


def test_running_norm_refuses_a_complex_field():
    with pytest.raises(ValueError, match="real and imaginary parts"):
        RunningNorm(2)(torch.ones(3, 2, dtype=torch.complex64))
