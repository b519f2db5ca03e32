"""A fused Adam that is stepped and hashed in pieces gives plain PyTorch's bits, and the same digest."""

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.trainer import device
from headrace.trainer.optimizer import optimizing, sweep
from headrace.trainer.state.replica import TorchReplica
from tests.needs import needs_pytorch

SHAPES = [(1031, 769), (), (0,), (5,), (1 << 18,), (3, 1 << 18), ((1 << 18) + 1,), (70, 1001)]


@pytest.fixture(autouse=True)
def parcels(monkeypatch):
    """Those that have been stepped."""
    needs_pytorch("2.7", "Stepping in pieces")
    stepped, step = [], sweep._step
    monkeypatch.setattr(sweep, "_step", lambda *given: (stepped.append(1), step(*given)))
    with optimizing.on_one_thread():
        yield stepped


class Pair:
    """A replica, and a plain loop that is given the same gradients."""

    def __init__(
        self,
        kind=optim.Adam,
        dtype=torch.float32,
        change=lambda _: None,
        schedule=None,
        ahead=False,
        **options,
    ):
        def build():
            torch.manual_seed(0)
            model = nn.ParameterList(torch.randn(shape, dtype=dtype) for shape in SHAPES)
            change(model)
            groups = [{"params": [*model][:3], "lr": 0.03, "betas": (0.4, 0.9)}, {"params": [*model][3:]}]
            optimizer = kind(groups, **options)
            return model, optimizer, schedule and schedule(optimizer)

        self.plain, self.own = build(), build()
        self.replica = TorchReplica(*self.own, step_ahead=ahead)

    def step(self, number, unused=()):
        model, optimizer, scheduler = self.plain
        draw, parts = np.random.default_rng(number), []
        for place, weight in enumerate(model):
            values = draw.standard_normal(weight.shape) * 10.0 ** draw.integers(-25, 3, weight.shape)
            gradient = torch.empty_like(weight).copy_(torch.tensor(values))
            weight.grad = None if place in unused else gradient
            parts.append(gradient.reshape(-1).numpy())
        mean = np.concatenate([*parts, [place not in unused for place in range(len(model))]])
        optimizer.step()
        if scheduler:
            scheduler.step()
        self.replica.apply(mean.astype(self.replica.spec.dtype), 1.0)
        assert self.replica.digest() == device.digest(self.replica.state.digested())
        assert self.replica.check_digest() == self.replica.digest()
        ours, plain = ([each[0].state_dict(), each[1].state_dict()] for each in (self.own, self.plain))
        torch.testing.assert_close(ours[0], plain[0], rtol=0, atol=0)
        torch.testing.assert_close(ours[1]["state"], plain[1]["state"], rtol=0, atol=0)


@pytest.mark.parametrize("ahead", [False, True])
@pytest.mark.parametrize(
    "options",
    [
        {"schedule": lambda each: optim.lr_scheduler.OneCycleLR(each, 0.1, 9)},
        {"kind": optim.AdamW, "weight_decay": 0.1, "maximize": True},
        {"weight_decay": 0.1, "amsgrad": True, "dtype": torch.float64},
    ],
    ids=["Adam", "AdamW", "AMSGrad"],
)
def test_it_gives_plain_pytorchs_bits(options, ahead, parcels):
    pair = Pair(ahead=ahead, fused=True, **options)
    pair.step(0)
    for number, unused in enumerate([(), (0, 3), ()], 1):
        parcels.clear()
        pair.step(number, unused)
        assert parcels
    pair.replica.close()


@pytest.mark.parametrize("clip_norm", [None, 0.5])
@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
def test_any_wire_and_clipping_give_the_bits_of_the_whole_step(wire, clip_norm, parcels, monkeypatch):
    def digests():
        model, optimizer, _ = Pair(fused=True).plain
        replica = TorchReplica(model, optimizer, clip_norm=clip_norm, wire_dtype=wire)
        for _ in range(3):
            for weight in model:
                weight.grad = torch.randn_like(weight)
            replica.write_gradient(mean := np.zeros(replica.spec.elements, "f4"), 1)
            parcels.clear()
            replica.apply(mean, 1.0)
            yield replica.digest()

    swept = [*digests()]
    assert parcels
    monkeypatch.setattr(sweep, "LEAST_BYTES", 1 << 60)
    assert [*digests()] == swept and not parcels


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.complex64], ids=str)
def test_large_weights_of_other_types_are_stepped_ahead_as_plain_pytorch_steps_them(dtype):
    first = torch.randn(sweep.LEAST_BYTES // dtype.itemsize + 1, dtype=dtype)
    own, plain = (nn.ParameterList([first.clone()]) for _ in range(2))
    replica = TorchReplica(own, optim.Adam(own.parameters(), 0.1, foreach=True), step_ahead=True)
    optimizer = optim.Adam(plain.parameters(), 0.1, foreach=True)
    for _ in range(3):
        own[0].grad = plain[0].grad = torch.randn_like(first)
        optimizer.step()
        replica.write_gradient(mean := np.zeros(replica.spec.elements, "f4"), 1)
        replica.apply(mean, 1.0)
        assert torch.equal(own[0], plain[0])
    replica.close()


def transposed(model):
    model[0].data = model[0].data.T


def overlapping(model):
    model[3].data = model[4].data[:5]


@pytest.mark.parametrize("change", [transposed, overlapping])
def test_other_layouts_are_stepped_whole(change, parcels):
    pair = Pair(change=change, fused=True)
    for number in range(3):
        pair.step(number)
    assert not parcels


class Shrinking(optim.lr_scheduler.StepLR):
    def step(self):
        self.optimizer.param_groups[0]["params"][0].data.mul_(0.5)


def test_what_a_scheduler_writes_is_in_the_digest(parcels):
    pair = Pair(fused=True, schedule=lambda each: Shrinking(each, 1))
    for number in range(3):
        pair.step(number)
    assert parcels


@pytest.mark.parametrize("is_digested", [False, True])
def test_a_bit_that_flips_after_its_piece_was_hashed_fails_the_check(is_digested):
    pair = Pair(fused=True)
    pair.step(0)
    sound, mean = pair.replica.save(), np.ones(pair.replica.spec.elements, "f4")
    pair.replica.apply(mean, 1.0)
    held = pair.replica.digest()
    pair.replica.load(sound)
    pair.replica.apply(mean, 1.0)
    assert not is_digested or pair.replica.digest() == held
    pair.own[0][0].data.view(torch.int32)[-1, -1].bitwise_xor_(1)
    assert pair.replica.check_digest() != held != pair.replica.digest()
