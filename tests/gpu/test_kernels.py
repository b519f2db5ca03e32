"""Each kernel gives the bits of its twin in plain PyTorch.

With no GPU, install Triton and set TRITON_INTERPRET=1.
"""

import itertools
import math
import os
from importlib import import_module

import numpy as np
import pytest
import torch

from headrace.trainer.cuda import fast, writer
from headrace.trainer.cuda.gpu import ROW_WORDS, Digester
from headrace.trainer.cuda.int8 import DeviceBlocks
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.team.digest import keyed_sum, keyed_sums
from tests.core import test_int8
from tests.gpu.test_digest import DTYPES

SHAPES = (), (0,), (1,), (90, 70), (ROW_WORDS,), (3, 5, 7, 2), (9 * ROW_WORDS + 1,), (8 * ROW_WORDS,)


@pytest.fixture
def device(request):
    is_interpreted = os.environ.get("TRITON_INTERPRET") == "1"
    return torch.device("cpu") if is_interpreted else request.getfixturevalue("gpu")


@pytest.fixture
def with_kernels(device, monkeypatch):
    """Call it once the twin has had its turn."""
    kernels = import_module("headrace.trainer.cuda.kernels")

    def turn_on():
        monkeypatch.setattr(fast, "kernels_for", lambda place: kernels if place == device else None)
        return kernels

    monkeypatch.setattr(fast, "kernels_for", lambda _: None)
    return turn_on


def every_kind():
    torch.manual_seed(0)
    return [(100 * torch.randn(shape)).to(dtype) for dtype in DTYPES for shape in SHAPES]


def test_a_gpu_gets_its_kernels(gpu, monkeypatch):
    monkeypatch.setenv(fast.VARIABLE, "kernels")
    assert fast.kernels_for(gpu) and not fast.kernels_for(torch.device("cpu"))


@pytest.mark.parametrize("every", [1, 3])
def test_the_digest(device, with_kernels, every):
    expected = Digester(torch.device("cpu")).digest(state := every_kind())
    with_kernels()
    moved = [tensor if number % every else tensor.to(device) for number, tensor in enumerate(state)]
    strided = [torch.stack([tensor, tensor], -1)[..., 1] for tensor in moved]
    unaligned = [torch.cat([t.new_ones(1), t.view(-1)])[1:].view(t.shape) for t in moved]
    assert {Digester(device).digest(each) for each in (moved, strided, unaligned)} == {expected}


def test_a_teams_sums(device, with_kernels):
    state = [torch.view_as_real(each) if each.is_complex() else each for each in every_kind()]
    boxed = [(each, tuple((3, 3 + size) for size in each.shape)) for each in state]
    expected = [keyed_sum(*each) for each in boxed]
    with_kernels()
    assert keyed_sums([(each.to(device), box) for each, box in boxed]) == expected


@pytest.mark.parametrize("length", [0, 1, 1000, 5 * 4096 + 3])
@pytest.mark.parametrize("size", [1e-40, 1.0, 1e35])
def test_the_norm(device, with_kernels, length, size, monkeypatch):
    monkeypatch.setattr(writer, "NORM_LANES", 4096)
    expected = writer.norm(values := torch.randn(length) * size)
    with_kernels()
    assert writer.norm(values.to(device)) == expected


@pytest.mark.parametrize("seed", [0, 1, 2**31 - 9, 2**31 + 5])
def test_packing_and_widening(device, with_kernels, seed):
    source = test_int8.nasty(seed)
    source[[3, 500]] = math.inf, math.nan
    expected, values = test_int8.pack(source, seed), torch.tensor(source, device=device)
    with_kernels()
    blocks, room = DeviceBlocks(device), torch.ones(len(expected) + 2, dtype=torch.int32, device=device)
    blocks.pack(values, room[1:-1], seed)
    assert np.array_equal(room.cpu(), np.pad(expected.view(np.int32), 1, constant_values=1))
    blocks.widen(room[1:-1], values)
    assert np.array_equal(values.cpu(), test_int8.widen(expected), equal_nan=True)


@pytest.mark.parametrize("has_kernels", [False, True])
@pytest.mark.parametrize("change", [lambda x: x.nextafter(x + 1) * 1.000001 + 1e-42, lambda x: x * math.nan])
def test_the_check_of_a_gradient_that_was_sent(device, with_kernels, has_kernels, change):
    torch.manual_seed(0)
    values = [torch.randn(shape) for shape in SHAPES if 0 not in shape]
    values += [torch.zeros(9), torch.randn(5, 3).t(), torch.randn(6, 6), torch.randn(4, dtype=torch.bfloat16)]
    parameters = [torch.nn.Parameter(each.to(device)) for each in values]
    for parameter in parameters:
        parameter.grad = parameter.detach().clone()
    parameters[-2].grad = parameters[-2].grad.t()
    if has_kernels:
        with_kernels()
    gradients = writer.DeviceGradients(parameters, set(), "float32", Pinning(device))
    sender, numbers = writer.DeviceWriter(gradients), range(len(parameters))
    assert [*gradients.lying_as_sent(numbers)] == [*numbers[:-3]]
    vector = np.zeros(gradients.elements, "f4")
    assert [*sender.stream(numbers, vector, 7), *sender.landed(wait=True)] and sender.is_unchanged()
    for parameter, corner in itertools.product(parameters, (0, -1)):
        value = parameter.grad[(corner,) * parameter.dim()]
        before = value.clone()
        value.copy_(change(value))
        assert not sender.is_unchanged()
        value.copy_(before)
    assert sender.is_unchanged()


def test_gathering(device, with_kernels):
    source = torch.arange(1 << 16, dtype=torch.int32, pin_memory=device.type == "cuda")
    starts, lengths = np.array([[5, 0], [9, 1], [7, 0], [30_000, 9000], [1, 4096], [0, 0]]).T
    out = torch.full([lengths.sum() + 1], -1, dtype=torch.int32, device=device)
    with_kernels().gather(source.data_ptr() + 4 * starts, 4 * lengths, out)
    assert out.tolist() == [
        n for at, count in zip(starts, lengths, strict=True) for n in range(at, at + count)
    ] + [-1]


def test_tensors_of_more_words_than_32_bits_count(gpu, with_kernels):
    if torch.cuda.mem_get_info(gpu)[0] < 20e9:
        pytest.skip("this GPU has too little memory")
    state = [torch.randn(7, device=gpu), torch.randn((1 << 31) + 5, device=gpu), torch.randn(7, device=gpu)]
    expected = Digester(gpu).digest(state), writer.norm(state[1])
    with_kernels()
    assert (Digester(gpu).digest(state), writer.norm(state[1])) == expected
