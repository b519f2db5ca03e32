import math

import pytest
import torch
from torch import nn

from headrace import HeadraceError
from headrace.trainer.gradients.scaling import Scaling


class Loop:
    """Its true gradient is `slope` in every weight, and passes through float16 on its way."""

    def __init__(self, device, dtype=torch.float32, **settings):
        self.weights = nn.Parameter(torch.zeros(3, dtype=dtype, device=device))
        self.optimizer = torch.optim.SGD([self.weights], 0.1)
        self.scaler = torch.amp.GradScaler(device.type, **settings)
        self.scaling = Scaling(self.scaler, self.optimizer)

    def backward(self, slope):
        self.weights.grad = None
        self.scaler.scale((self.weights.real.half().float() * slope).sum()).backward()

    def step(self, slope, loss=1.0):
        self.backward(slope)
        return self.scaling.unscale(loss)


@pytest.mark.parametrize("dtype", [torch.float32, torch.complex64])
def test_an_overflow_is_tried_again_until_the_gradient_is_true(device, dtype):
    loop = Loop(device, dtype, init_scale=2.0**16, growth_interval=2)
    assert [loop.step(3.0) for _ in range(3)] == [False, False, True]
    assert loop.weights.grad.tolist() == [3.0] * 3
    assert [loop.step(3.0) for _ in range(3)] == [True, False, True]  # it grew, and that was too much


def test_a_gradient_too_small_for_float16_survives(device):
    scaled, plain = Loop(device), Loop(device, enabled=False)
    assert scaled.step(2.0**-30) and plain.step(2.0**-30)
    assert (scaled.weights.grad.tolist(), plain.weights.grad.tolist()) == ([2.0**-30] * 3, [0.0] * 3)


@pytest.mark.parametrize(("loss", "retries"), [(math.nan, 0), (1.0, 18)])
def test_hopeless_samples_are_given_up_and_do_not_cost_the_scale(device, loss, retries):
    loop = Loop(device, init_scale=2.0**10)
    assert loop.step(1.0)
    assert [loop.step(math.nan, loss) for _ in range(retries + 1)] == [False] * retries + [True]
    assert loop.weights.grad.isnan().all()  # so it will be refused
    assert loop.scaler.get_scale() == 2.0**10


def test_a_first_scale_that_is_an_integer_comes_back_too(device):
    loop = Loop(device, init_scale=4)
    assert [loop.step(math.nan) for _ in range(11)] == [False] * 10 + [True]
    assert loop.scaler.get_scale() == 4


def test_the_loop_may_unscale_for_itself_and_may_then_skip_the_step(device):
    loop = Loop(device, init_scale=4.0)
    loop.scaling.forget()
    for finish in (lambda: loop.scaling.unscale(1.0), loop.scaling.forget):
        loop.backward(3.0)
        loop.scaler.unscale_(loop.optimizer)
        finish()
        assert loop.weights.grad.tolist() == [3.0] * 3
        assert loop.step(5.0) and loop.weights.grad.tolist() == [5.0] * 3


def test_mistakes_are_named(device):
    loop = Loop(device)
    loop.weights.sum().backward()
    with pytest.raises(HeadraceError, match="not scaled"):
        loop.scaling.unscale(1.0)
    with pytest.raises(ValueError, match="float32 weights"):
        Loop(device, torch.float16)
    with pytest.raises(TypeError, match="GradScaler"):
        Scaling(1024.0, loop.optimizer)
