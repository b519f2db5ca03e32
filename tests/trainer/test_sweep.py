"""An optimizer that is stepped and hashed in pieces gives plain PyTorch's bits, and the same digest."""

import random
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.trainer import device
from headrace.trainer.gradients.gradients import as_real
from headrace.trainer.optimizer import optimizing, rules, sweep
from headrace.trainer.state.replica import TorchReplica
from tests.needs import needs_pytorch

pytestmark = pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2")
SHAPES = [(1031, 769), (), (0,), (5,), (1 << 18,), (3, 1 << 18), ((1 << 18) + 1,), (70, 1001)]


@pytest.fixture(autouse=True)
def pieces(monkeypatch):
    """The parameter of each that has been stepped."""
    needs_pytorch("2.7", "Stepping in pieces")
    stepped, step = [], sweep.Pass.step
    monkeypatch.setattr(
        sweep.Pass, "step", lambda *given: (stepped.append(given[0].swept.number), step(*given))
    )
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
            groups = [{"params": [*model][:3], "lr": 0.03}, {"params": [*model][3:-1]}, {"params": model[-1]}]
            if kind is not optim.SGD:
                groups[0]["betas"], groups[2]["betas"] = (0.6, 0.9), (0.0, 0.9)
            optimizer = kind(groups, **options)
            return model, optimizer, schedule and schedule(optimizer)

        self.plain, self.own = build(), build()
        self.replica = TorchReplica(*self.own, step_ahead=ahead)

    def step(self, number, unused=(), before=lambda mean: 0):
        """`before` may tell the replica of the mean, and returns the update's token."""
        model, optimizer, scheduler = self.plain
        draw, parts = np.random.default_rng(number), []
        for place, weight in enumerate(model):
            real = as_real(gradient := torch.empty_like(weight))
            values = draw.standard_normal(real.shape) * 10.0 ** draw.integers(-25, 3, real.shape)
            real.copy_(torch.tensor(values * (draw.random(real.shape) < 0.9)))
            weight.grad = None if place in unused else gradient
            parts.append(real.reshape(-1).numpy())
        mean = np.concatenate([*parts, [place not in unused for place in range(len(model))]])
        optimizer.step()
        if scheduler:
            scheduler.step()
        mean = mean.astype(self.replica.spec.dtype)
        self.replica.apply(mean, 1.0, before(mean))
        assert self.replica.digest() == device.digest(self.replica.state.digested())
        assert self.replica.check_digest() == self.replica.digest()
        ours, plain = ([each[0].state_dict(), each[1].state_dict()] for each in (self.own, self.plain))
        assert device.digest([ours[0], ours[1]["state"]]) == device.digest([plain[0], plain[1]["state"]])
        torch.testing.assert_close(ours[0], plain[0], rtol=0, atol=0)
        torch.testing.assert_close(ours[1]["state"], plain[1]["state"], rtol=0, atol=0)


OPTIMIZERS = {
    "Adam": {"schedule": lambda each: optim.lr_scheduler.OneCycleLR(each, 0.1, 9), "fused": True},
    "AdamW": {"kind": optim.AdamW, "weight_decay": 0.1, "fused": True},
    "penalty": {"weight_decay": 0.1, "fused": True},
    "unfused": {"weight_decay": 0.1},
    "foreach": {"kind": optim.AdamW, "foreach": True},
    "complex": {"kind": optim.AdamW, "dtype": torch.complex64, "change": lambda model: model[0].data.mul_(0)},
    "complex penalty": {"weight_decay": 0.1, "dtype": torch.complex64},
    "SGD": {"kind": optim.SGD, "weight_decay": 0.1},
    "momentum": {"kind": optim.SGD, "momentum": 0.9, "dampening": 0.1},
}
LEFT_TO_PYTORCH = {
    "fused SGD": {"kind": optim.SGD, "momentum": 0.9, "fused": True},
    "maximize": {"kind": optim.AdamW, "weight_decay": 0.1, "maximize": True, "fused": True},
    "AMSGrad": {"weight_decay": 0.1, "amsgrad": True, "dtype": torch.float64, "fused": True},
}


@pytest.mark.parametrize("ahead", [False, True])
@pytest.mark.parametrize("name", OPTIMIZERS | LEFT_TO_PYTORCH)
def test_it_gives_plain_pytorchs_bits(name, ahead, pieces):
    pair = Pair(ahead=ahead, **(OPTIMIZERS | LEFT_TO_PYTORCH)[name])
    pair.step(0)
    for number, unused in enumerate([(), (0, 3), ()], 1):
        pieces.clear()
        pair.step(number, unused, partial(arrive, pair.replica, number))
        assert bool(pieces) == (name in OPTIMIZERS)
    pair.replica.close()


def arrive(replica, token, mean):
    """Returns the token, once all that can be stepped early has been."""
    replica.mean_ready(token, mean, [(len(mean) // 2, len(mean))])
    replica.mean_ready(token, mean, [(0, len(mean) // 2)])
    if replica.early:
        replica.early._thread.submit(int).result()
    return token


def test_a_kernel_that_rounds_otherwise_than_this_pytorch_is_not_used(pieces, monkeypatch):
    exact = rules._rule
    monkeypatch.setattr(rules, "_way_that_matches", rules._way_that_matches.__wrapped__)
    monkeypatch.setattr(rules, "_rule", lambda *given: exact(*given)._replace(lanes=2))
    pair = Pair(fused=True)
    for number in range(2):
        pair.step(number)
    assert not pieces


@pytest.mark.parametrize("clip_norm", [None, 0.5])
@pytest.mark.parametrize("wire", ["float32", "bfloat16", "int8"])
def test_any_wire_and_clipping_give_the_bits_of_the_whole_step(wire, clip_norm, pieces, monkeypatch):
    def digests():
        model, optimizer, _ = Pair(fused=True).plain
        replica = TorchReplica(model, optimizer, clip_norm=clip_norm, wire_dtype=wire)
        for _ in range(3):
            for weight in model:
                weight.grad = torch.randn_like(weight)
            replica.write_gradient(mean := np.zeros(replica.spec.elements, "f4"), 1)
            pieces.clear()
            replica.apply(mean, 1.0)
            yield replica.digest()

    swept = [*digests()]
    assert pieces
    monkeypatch.setattr(sweep, "LEAST_BYTES", 1 << 60)
    assert [*digests()] == swept and not pieces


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


@pytest.mark.parametrize(("change", "swept"), [(transposed, {4, 5, 7}), (overlapping, set())])
def test_other_layouts_are_stepped_whole(change, swept, pieces):
    pair = Pair(change=change, fused=True)
    for number in range(3):
        pair.step(number)
    assert {*pieces} == swept


class Shrinking(optim.lr_scheduler.StepLR):
    def step(self):
        self.optimizer.param_groups[0]["params"][0].data.mul_(0.5)


def shrinking_by_a_function(optimizer):
    weight = optimizer.param_groups[0]["params"][0]
    return optim.lr_scheduler.LambdaLR(
        optimizer, lambda _: weight.data.clamp_(-1, 1).numel() / weight.numel()
    )


@pytest.mark.parametrize("schedule", [lambda each: Shrinking(each, 1), shrinking_by_a_function])
def test_what_a_scheduler_writes_is_in_the_digest(pieces, schedule):
    pair = Pair(fused=True, schedule=schedule)
    for number in range(3):
        pair.step(number)
    assert pieces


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


@pytest.mark.parametrize("seed", range(40))
def test_random_settings_and_awkward_values_give_plain_pytorchs_bits(seed, monkeypatch):
    """Many short tensors, so that the ends of PyTorch's vectors meet zeros of both signs and denormals."""
    monkeypatch.setattr(sweep, "LEAST_BYTES", 0)
    draw, pick = np.random.default_rng(seed), random.Random(seed).choice

    def awkward(count):
        return (draw.standard_normal(count) * draw.choice([0, 0, 1e-42, 1e-21, 1, 1, 1e9], count)).astype(
            "f4"
        )

    kind, way = pick(rules.KNOWN), pick([{}, {"fused": True}, {"fused": True}, {"foreach": True}])
    options = {"lr": pick([0, 1e-3, 0.7]), "weight_decay": pick([0, 0.01]), **way}
    if kind is optim.SGD:
        options |= {"momentum": pick([0, 0.9]), "dampening": pick([0, 0.5])}
    else:
        options |= {"betas": (pick([0.0, 0.3, 0.5, 0.9, 0.9]), pick([0.0, 0.999])), "eps": pick([1e-8, 1])}
    dtype = "f4" if "fused" in way else pick(["f4", "c8"])
    firsts = [awkward(2 * count).view(dtype) for count in draw.integers(32, 400, 30)]
    own, plain = (nn.ParameterList(map(torch.tensor, firsts)) for _ in range(2))
    ours, theirs = (kind(model.parameters(), **options) for model in (own, plain))
    replica = TorchReplica(own, ours, step_ahead=False)
    for _ in range(4):
        gradients = [awkward(first.nbytes // 4) for first in firsts]
        for weight, gradient in zip(plain, gradients, strict=True):
            weight.grad = torch.tensor(gradient.view(dtype))
        theirs.step()
        replica.apply(np.concatenate([*gradients, np.ones(len(firsts), "f4")]), 1.0)
        assert device.digest([*own, ours.state_dict()]) == device.digest([*plain, theirs.state_dict()])
        assert replica.digest() == device.digest(replica.state.digested())


@pytest.mark.parametrize("ahead", [False, True])
@pytest.mark.parametrize("name", ["Adam", "unfused", "foreach", "momentum"])
def test_autograd_learns_of_a_step_as_in_plain_pytorch(name, ahead):
    """Or a graph from before the step would give a wrong gradient, where plain PyTorch raises."""

    def refuses(loss):
        try:
            loss.backward()
        except RuntimeError as error:
            return "modified by an inplace operation" in str(error)
        return False

    pair = Pair(ahead=ahead, **OPTIMIZERS[name])
    pair.step(0)
    ours, plain = ([weight.square().sum() for weight in side[0]] for side in (pair.own, pair.plain))
    pair.step(1, (4,), partial(arrive, pair.replica, 1))
    assert [*map(refuses, ours)] == [*map(refuses, plain)]
    pair.replica.close()
