"""Which weights count as having overflowed."""

import math

import numpy as np
import pytest
import torch

from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks


class OwnSGD(torch.optim.SGD):
    pass


def replica_of(dtype=torch.float32, optimizer=torch.optim.SGD, **options):
    model = torch.nn.Linear(4, 4, dtype=dtype)
    model.register_buffer("mask", torch.full([2], -math.inf))
    model.bias.data[0] = -math.inf
    replica = TorchReplica(model, optimizer(model.parameters(), 0.1), **options)
    replica.start()
    return model, replica


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16, torch.complex64])
@pytest.mark.parametrize("value", [math.inf, -math.inf, math.nan])
def test_only_values_that_the_script_did_not_build_count(dtype, value):
    model, replica = replica_of(dtype)
    model.weight.data.fill_(60_000)  # whose sum is not finite in float16
    model.mask.fill_(math.nan)
    assert not replica.has_overflowed()
    model.bias.data[1] = value
    assert replica.has_overflowed()


def test_a_mask_that_has_become_nan_counts_and_one_that_was_loaded_does_not():
    model, replica = replica_of()
    model.weight.data[0, 0] = -math.inf
    replica.load(replica.save())
    assert not replica.has_overflowed()
    model.weight.data[0, 0] = math.nan
    assert replica.has_overflowed()


@pytest.mark.parametrize("options", [{"optimizer": OwnSGD}, {"hooks": StepHooks(after=lambda _: None)}])
def test_a_script_that_takes_part_in_the_step_may_prune(options):
    model, replica = replica_of(**options)
    model.weight.data[0, 0] = -math.inf
    assert not replica.has_overflowed()
    model.weight.data[0, 1] = math.inf
    assert replica.has_overflowed()


class Wrapper(torch.optim.Optimizer):
    def __init__(self, parameters, lr):
        self.inner = torch.optim.SGD(parameters, lr)
        self.param_groups, self.state, self.defaults = self.inner.param_groups, self.inner.state, {}

    def step(self):
        self.inner.step()

    def state_dict(self):
        return self.inner.state_dict()

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)


def prune(optimizer):
    optimizer.param_groups[0]["params"][0].data[0, 1] = -math.inf


@pytest.mark.parametrize("width", [4, 1024])  # the wider is stepped natively
@pytest.mark.parametrize(
    ("optimizer", "hooks"),
    [
        (torch.optim.SGD, StepHooks(before=lambda _: None)),
        (torch.optim.SGD, StepHooks(before=prune)),
        (torch.optim.SGD, StepHooks(after=prune)),
        (OwnSGD, StepHooks()),
        (Wrapper, StepHooks()),
    ],
)
def test_a_stock_step_that_reaches_minus_infinity_has_overflowed_whatever_runs_around_it(
    width, optimizer, hooks
):
    model = torch.nn.Linear(width, width)
    replica = TorchReplica(model, optimizer(model.parameters(), 1e12), hooks=hooks)
    replica.start()
    sound, mean = replica.save(), np.ones(replica.spec.elements, "f4")
    replica.apply(mean, 1.0)
    assert not replica.has_overflowed()
    mean[0] = 1e30
    replica.keep_copy()
    replica.apply(mean, 1.0)
    assert model.weight[0, 0] == -math.inf and replica.has_overflowed()
    replica.put_back()
    assert not replica.has_overflowed()
    replica.apply(mean, 1.0)
    replica.load(sound)
    assert not replica.has_overflowed()


@pytest.mark.parametrize(
    ("dtype", "options", "gradients"),
    [
        (torch.float16, {}, [1e-4]),
        (torch.float32, {"eps": 0.0}, [1e-30]),
        (torch.float32, {"betas": (0.9, 0.0), "eps": 1e-30}, [1e18, 1e-30]),
    ],
)
def test_adam_that_divides_by_next_to_nothing_has_overflowed_at_any_rate(dtype, options, gradients):
    model = torch.nn.Linear(4, 4).to(dtype)
    optimizer = torch.optim.Adam(model.parameters(), 1e-3, **options)
    replica = TorchReplica(model, optimizer, hooks=StepHooks(before=lambda _: None))
    replica.start()
    for gradient in gradients:
        replica.apply(np.full(replica.spec.elements, gradient, "f4"), 1.0)
    assert model.weight.isneginf().all() and replica.has_overflowed()


@pytest.mark.parametrize("is_mended", [False, True])
def test_a_second_trainer_does_not_take_the_firsts_overflow_for_the_scripts_own(is_mended):
    model, first = replica_of()
    sound = first.save()
    first.apply(np.ones(first.spec.elements, "f4"), 1.0)
    model.weight.data[0, 0] = -math.inf
    first.close()
    if is_mended:
        model.reset_parameters()
    second = TorchReplica(model, torch.optim.SGD(model.parameters(), 0.1))
    second.start()
    assert second.has_overflowed() != is_mended
    second.load(sound)
    assert not second.has_overflowed()


def test_a_mask_that_outlasts_the_mending_of_an_overflow_is_still_the_scripts_own():
    model, first = replica_of()
    first.apply(np.ones(first.spec.elements, "f4"), 1.0)
    model.weight.data[0, 0] = math.nan
    first.close()
    model.weight.data.zero_()
    second = TorchReplica(model, torch.optim.SGD(model.parameters(), 0.1))
    second.start()
    assert not second.has_overflowed()
