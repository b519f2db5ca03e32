"""Whatever plain PyTorch trains in physical units, two replicas train too, on every wire."""

import copy

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace import RunningNorm
from headrace.core.native import sums
from headrace.trainer.cuda.gpu import Gpu
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.team.gradients import do_differ, outlines_of

SIZE = 512
ERRORS = {"float32": 1e-4, "bfloat16": 0.02, "int8": 0.05}


@pytest.fixture(params=["host", "device"])
def each_writer(request, monkeypatch):
    if request.param == "device":
        monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(torch.device("cpu")))
        monkeypatch.setattr("headrace.trainer.cuda.pinning.Pinning._pin", lambda *_: None)


def step_together(pairs, losses):
    vectors = [np.full(replica.spec.elements, np.nan, replica.spec.dtype) for _, replica in pairs]
    for (_, replica), loss, vector in zip(pairs, losses, vectors, strict=True):
        loss.backward()
        assert replica.write_gradient(vector, SIZE)
    mean = sums.add(vectors, np.empty_like(vectors[0]), pairs[0][1].spec, 0, SIZE * len(pairs))
    for _, replica in pairs:
        replica.apply(mean.copy(), 1.0)


def replicas_of(model, rate, **options):
    models = [copy.deepcopy(model) for _ in range(2)]
    return [(each, TorchReplica(each, optim.SGD(each.parameters(), rate), **options)) for each in models]


@pytest.mark.usefixtures("each_writer")
@pytest.mark.parametrize("wire", ERRORS)
@pytest.mark.parametrize("size", [1e-26, 1e17, 1e30])
@pytest.mark.parametrize("clips", [False, True])
def test_gradients_of_any_size_move_the_weights_as_pytorchs_do(wire, size, clips):
    torch.manual_seed(0)
    plain, clip_norm = nn.Linear(8, 8), 0.1 if clips and size > 1 else None
    rate, first = 1 if clip_norm else 0.1 / size, plain.weight.detach().clone()
    pairs = replicas_of(plain, rate, wire_dtype=wire, clip_norm=clip_norm)
    for _ in range(3):
        batches = torch.randn(2, SIZE, 8)
        step_together(
            pairs, [(m(x) - x).square().mean() * size for (m, _), x in zip(pairs, batches, strict=True)]
        )
        plain.zero_grad()
        ((plain(batches) - batches).square().mean() * size).backward()
        norm = float(torch.cat([each.grad.double().ravel() for each in plain.parameters()]).norm())
        optim.SGD(plain.parameters(), min(1, clip_norm / norm) if clip_norm else rate).step()
    assert (pairs[0][0].weight - plain.weight).norm() < ERRORS[wire] * (plain.weight - first).norm()


@pytest.mark.usefixtures("each_writer")
@pytest.mark.parametrize("wire", ERRORS)
def test_a_gradient_that_could_overflow_a_sum_is_refused_with_the_cure(wire, caplog):
    (model, replica), _ = replicas_of(nn.Linear(8, 8), 0.1, wire_dtype=wire)
    (model.bias.sum() * 1e32).backward()
    assert not replica.write_gradient(np.empty(replica.spec.elements, np.float32), SIZE)
    assert "5.1e+34" in caplog.text and "divide the loss" in caplog.text


@pytest.mark.parametrize("wire", ERRORS)
@pytest.mark.parametrize("unit", [1e-17, 1e9, 5e17])
def test_batch_norm_follows_a_field_in_its_own_unit(wire, unit):
    plain = nn.Sequential(nn.BatchNorm1d(2, eps=1e-38), nn.Linear(2, 2))
    plain[0].running_var.fill_(unit**2 / 2)
    pairs = replicas_of(plain, 0.1, wire_dtype=wire)
    for _ in range(3):
        plain(x := (torch.randn(SIZE, 2) + 3) * unit)
        step_together(pairs, [model(x).square().mean() for model, _ in pairs])
    torch.testing.assert_close([*pairs[0][0].buffers()], [*plain.buffers()], rtol=1e-5, atol=0)


@pytest.mark.parametrize("channels", [2, 5000])
@pytest.mark.parametrize("unit", [1.6e-30, 1e20, 1e36])
def test_a_float64_statistic_keeps_its_range_beside_float32_weights(channels, unit):
    plain = nn.Sequential(nn.BatchNorm1d(channels, affine=False).double(), nn.Linear(channels, 1))
    plain[0].running_var.fill_(unit**2 / 2)
    pairs = replicas_of(plain, 0.1)
    plain[0](x := (torch.randn(SIZE, channels).double() + 3) * unit)
    step_together(pairs, [model[1](model[0](x).float()).square().mean() for model, _ in pairs])
    torch.testing.assert_close([*pairs[0][0].buffers()], [*plain.buffers()], rtol=1e-5, atol=0)


@pytest.mark.parametrize("size", [1e-30, 1, 1e30])
def test_a_team_tells_rounding_from_unequal_copies_at_any_size(size):
    grad, other = torch.randn(2, 100, generator=torch.Generator().manual_seed(0)) * size
    outlines = outlines_of([grad, grad * (1 + 1e-6), other])
    assert not do_differ(outlines[:2], outlines[0][0]) and do_differ(outlines[::2], outlines[0][0])


@pytest.mark.parametrize("density", [1, 1e20])
def test_a_running_norm_resolves_a_faint_ripple_on_a_large_float64_field(density):
    plain = nn.Sequential(RunningNorm(2), nn.Linear(2, 2))
    pairs = replicas_of(plain, 0.1)
    for _ in range(100):
        plain[0](x := (1 + 1e-8 * torch.randn(SIZE, 2).double()) * density)
        step_together(pairs, [model[1](model[0](x).float()).square().mean() for model, _ in pairs])
    assert (pairs[0][0][0].mean - plain[0].mean).abs().max() < 0.1 * 1e-8 * density


@pytest.mark.parametrize("shares", [(9, 9, 9, 8), (10, 10, 10, 9), (13, 13, 13, 12)])
def test_a_teams_rounded_shares_leave_nothing_of_a_statistic_that_has_shrunk(shares):
    plain = nn.Sequential(nn.BatchNorm1d(2, eps=1e-38, momentum=None), nn.Linear(2, 2))
    (model, replica), _ = replicas_of(plain, 0.1)
    model(x := torch.randn(rows := sum(shares), 2) * 1e-10).square().mean().backward()
    own = np.empty(replica.spec.elements, np.float32)
    assert replica.write_gradient(own, rows)
    vector = sum(own * (share / rows) for share in shares)
    replica.apply(sums.add([vector], np.empty_like(vector), replica.spec, 0, rows), 1.0)
    torch.testing.assert_close(model[0].running_var, x.var(0), rtol=1e-4, atol=0)
