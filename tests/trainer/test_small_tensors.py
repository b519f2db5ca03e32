"""Many small tensors are hashed, copied, sent and stepped together, with the bits that each has alone."""

from functools import partial
from itertools import permutations

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace.storage import snapshot
from headrace.trainer import device, small_tensors
from headrace.trainer.gradients import streaming, writer
from headrace.trainer.optimizer import optimizing, rules, sweep
from headrace.trainer.state import average
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks

SHAPES = [*((n,) for n in range(70)), (), (1, 1), (3, 1, 5), (17, 16), (271,), (272,), (273,), (59, 59)]
OPTIMIZERS = {
    "fused": partial(optim.AdamW, fused=True),
    "fused penalty": partial(optim.Adam, weight_decay=0.1, betas=(0.3, 0.9), fused=True),
    "Adam": partial(optim.Adam, weight_decay=0.1),
    "foreach": partial(optim.AdamW, foreach=True),
    "SGD": partial(optim.SGD, weight_decay=0.1),
    "momentum": partial(optim.SGD, momentum=0.9, dampening=0.1, foreach=True),
}


@pytest.fixture(autouse=True)
def is_native():
    if not (small_tensors.native and hasattr(torch.Tensor, "__dlpack_c_exchange_api__")):
        pytest.skip("it needs a compiler, and a PyTorch with DLPack's table of C functions")
    assert small_tensors.NATIVE
    with optimizing.on_one_thread():
        yield


def one_by_one(function, *arguments):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(small_tensors, "NATIVE", False)
        patch.setattr(writer, "SMALL_VALUES", 0)
        patch.setattr(average, "_is_small", lambda _: False)
        return function(*arguments)


class Many:
    """It is also the sink of its gradients."""

    def __init__(self, kind=OPTIMIZERS["fused"], change=lambda _: None, **options):
        torch.manual_seed(0)
        self.model = nn.Module()
        self.model.weights = self.weights = nn.ParameterList(map(torch.randn, SHAPES))
        self.model.norm = nn.BatchNorm1d(5, affine=False)
        self.model.register_buffer("mask", torch.arange(9) > 3)
        change(self.weights)
        self.optimizer = kind([{"params": self.weights[:40], "lr": 0.03}, {"params": self.weights[40:]}])
        self.replica = TorchReplica(self.model, self.optimizer, **options)
        self.mean = np.zeros(self.replica.spec.elements, self.replica.spec.dtype)
        self.weight, self.announced = self.weights[-1], []

    def slot(self):
        return self.mean, 1

    def written(self, ranges):
        self.announced += ranges

    def backward(self, seed, unused=()):
        torch.manual_seed(seed)
        self.model.norm(torch.randn(4, 5))
        used = [each for n, each in enumerate(self.weights) if n not in unused and each.requires_grad]
        # Some are zeros, and the squares of some are denormal.
        factors = (torch.randn(w.shape).mul(3).round() * 10.0 ** torch.randint(-22, 2, w.shape) for w in used)
        sum((each * factor).real.sum() for each, factor in zip(used, factors, strict=True)).backward()

    def version(self, seed, unused=()):
        """As the driver makes one."""
        self.replica.begin_gradient(self)
        self.backward(seed, unused)
        assert self.replica.write_gradient(self.mean, 1) and self.replica.gradient_stands()
        self.replica.begin_gradient(None)
        self.replica.check_before_step()
        self.replica.keep_copy()
        self.replica.apply(self.mean, 1.0)
        return self.replica.digest()

    @property
    def state(self):
        return self.optimizer.state[self.weight]


@pytest.mark.skipif(not rules.NATIVE, reason="the kernel is for x86-64 with AVX2")
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_a_step_of_any_length_has_plain_pytorchs_bits(name, monkeypatch):
    ours, plain, stepped, step = Many(OPTIMIZERS[name]), Many(OPTIMIZERS[name]), set(), sweep.step_small
    monkeypatch.setattr(sweep, "SMALL_AT_A_TIME", 7)
    monkeypatch.setattr(
        sweep, "step_small", lambda some, mean: (stepped.update(some.numbers), step(some, mean))
    )
    for seed in range(8):
        unused = range(seed, len(SHAPES), 9)  # so their counts of steps differ
        ours.version(seed, unused)
        plain.backward(seed, unused)
        plain.optimizer.step()
        plain.optimizer.zero_grad()
        assert snapshot.are_equal(*([[*each.weights], each.optimizer.state_dict()] for each in (ours, plain)))
    assert stepped == {number for number, weight in enumerate(ours.weights) if weight.numel() > 1}


def mixed(weights):
    weights[20].data = weights[20].data.bfloat16()
    weights[21].data = weights[21].data.half()
    weights[22].requires_grad = False
    weights[23].data = weights[23].data.to(torch.complex64)
    weights[-1].data = weights[-1].data.T
    weights[30].data = torch.randn(small_tensors.LARGE_BYTES // 4)


def double(weights):
    weights[20].data = weights[20].data.double()


@pytest.mark.parametrize("change", [mixed, double])
@pytest.mark.parametrize(
    "options",
    [
        {"ema_decay": 0.6},
        {"wire_dtype": "bfloat16", "clip_norm": 0.5},
        {"wire_dtype": "int8"},
        {"hooks": StepHooks(lambda each: [each.param_groups[0]["params"][9].grad.mul_(2)])},
    ],
    ids=lambda options: "-".join(options),
)
def test_every_vector_and_digest_is_as_it_is_one_by_one(options, change, monkeypatch):
    def history():
        many = Many(partial(optim.AdamW, eps=1e-3), change, **options)
        found = [(many.version(seed, range(10, 70, 7)), many.mean.tobytes()) for seed in range(4)]
        many.replica.repeat(many.mean, 1.0)
        assert many.announced and many.replica.digest() == found[-1][0]
        many.replica.put_back()
        assert many.replica.check_digest() == found[-2][0]
        return found

    monkeypatch.setattr(streaming, "LEAST_MODEL_BYTES", 0)
    monkeypatch.setattr(streaming, "LEAST_BYTES", 500)
    assert history() == one_by_one(history)


def rebind(tensor, values):
    tensor.data = values


def swap_moments(many):
    many.state.update(exp_avg=many.state["exp_avg_sq"], exp_avg_sq=many.state["exp_avg"])


CHANGES = {
    "a weight's bit": lambda many: many.weights[3].data.view(torch.int32)[-1].bitwise_xor_(1),
    "a weight's memory": lambda many: rebind(many.weight, many.weight.data + 1),
    "a weight's shape": lambda many: rebind(many.weight, many.weight.data.view(-1)),
    "a weight's length": lambda many: rebind(many.weight, many.weight.data[:2].clone()),
    "a weight's order": lambda many: rebind(many.weight, many.weight.data.T),
    "a weight's sign": lambda many: rebind(many.weight, torch._neg_view(many.weight.data)),
    "a weight that grows large": lambda many: rebind(many.weight, torch.ones(300, 300)),
    "a moment through NumPy": lambda many: many.state["exp_avg"].numpy().put(100, 7),
    "a moment's dtype": lambda many: rebind(many.state["exp_avg"], many.state["exp_avg"].view(torch.int32)),
    "a sparse moment": lambda many: many.state.update(exp_avg=many.state["exp_avg"].to_sparse()),
    "one moment for two": lambda many: many.state.update(exp_avg=many.state["exp_avg_sq"]),
    "moments that change places": swap_moments,
    "a moment's name": lambda many: many.state.update(exp_avh=many.state.pop("exp_avg")),
    "a new entry": lambda many: many.state.update(extra=3),
    "a count": lambda many: many.state["step"].data.add_(1),
    "a count as a number": lambda many: many.state.update(step=3),
    "no moments": lambda many: many.state.clear(),
    "a buffer": lambda many: many.model.mask.data.logical_not_(),
    "another buffer": lambda many: setattr(many.model, "mask", ~many.model.mask),
    "a rate": lambda many: many.optimizer.param_groups[1].update(lr=0.5),
}
NEW_PARAMETERS = {
    "in a group": lambda many: many.optimizer.param_groups[0]["params"].append(nn.Parameter(torch.ones(3))),
    "a group": lambda many: many.optimizer.add_param_group({"params": nn.Parameter(torch.ones(3))}),
}


@pytest.mark.parametrize("change", CHANGES | NEW_PARAMETERS)
def test_a_check_sees_and_the_copy_undoes(change):
    many = Many()
    before, held = [many.version(seed) for seed in range(3)][1:]
    assert many.replica.check_before_step() == held
    (CHANGES | NEW_PARAMETERS)[change](many)
    assert many.replica.check_before_step() == one_by_one(many.replica.check_digest) != held
    if change in CHANGES:
        many.replica.put_back()
        assert many.replica.check_digest() == before
        assert change == "a weight's sign" or many.version(2) == held  # PyTorch cannot step such a view


@pytest.mark.parametrize("before", ["check_before_step", "keep_copy", "apply", "digest", "put_back"])
def test_memory_that_a_tensor_has_left_is_neither_read_nor_written(before, monkeypatch):
    many, other, left = Many(ema_decay=0.5), Many(ema_decay=0.5), []
    for each in many, other:
        base = [each.version(seed) for seed in range(2)][-1]

    def move_all(*arguments, call=getattr(many.replica, before)):  # noqa: B008
        moments = [value for entries in many.optimizer.state.values() for value in entries.values()]
        for tensor in *many.weights, *moments, *many.model.buffers():
            left.append(tensor.data)
            rebind(tensor, tensor.data.clone())
            left[-1].fill_(1)
        return call(*arguments)

    monkeypatch.setattr(many.replica, before, move_all)
    assert many.version(2) == other.version(2)
    many.replica.put_back()
    assert many.replica.check_digest() == base
    assert left and all((each == 1).all() for each in left)


def test_a_copy_follows_a_tensor_that_takes_another_form():
    many = Many()
    for seed in range(2):
        many.version(seed)
    rebind(many.model.mask, many.model.mask.view(torch.uint8))
    held = many.replica.check_digest()
    many.replica.keep_copy()
    many.replica.put_back()
    assert many.replica.check_digest() == held


def test_tensors_that_share_memory_are_left_to_pytorch(monkeypatch):
    many = Many(change=lambda weights: rebind(weights[5], weights[9].data[2:7]))
    monkeypatch.setattr(sweep, "step_small", None)
    assert len({many.version(seed) for seed in range(3)}) == 3


@pytest.mark.parametrize(
    "change",
    [
        lambda weight: weight.grad.numpy().put(2, 7),
        lambda weight: setattr(weight, "grad", None),
        lambda weight: setattr(weight, "grad", weight.grad + 1),
        lambda weight: rebind(weight.grad, weight.grad + 1),
    ],
)
def test_a_change_to_one_gradient_of_a_stretch_is_seen(change, monkeypatch):
    monkeypatch.setattr(streaming, "LEAST_MODEL_BYTES", 0)
    monkeypatch.setattr(streaming, "LEAST_BYTES", 2000)
    many = Many()
    many.version(0)
    many.replica.begin_gradient(many)
    many.backward(1)
    assert many.replica.gradient_stands()
    change(many.weights[50])
    assert many.replica.write_gradient(many.mean, 1) and not many.replica.gradient_stands()


def test_one_gradient_of_a_stretch_that_is_not_finite_is_refused():
    many = Many()
    many.backward(0)
    many.weights[50].grad[7] = torch.inf
    assert not many.replica.write_gradient(many.mean, 1) and not many.replica.is_gradient_finite()


@pytest.mark.parametrize("number", [0, 1, 20, 21, 23, 30, 69, -1])
@pytest.mark.parametrize("value", [torch.inf, -torch.inf, torch.nan, 6e4])
def test_one_weight_among_many_that_overflows_is_found(number, value):
    many = Many(optim.SGD, mixed)
    many.replica.start()
    (weight := many.weights[number]).data[-1:] = value
    assert many.replica.has_overflowed() == (value != 6e4 and weight.numel() > 0)


def zoo():
    values = torch.arange(720.0).reshape(4, 6, 30) / 8
    dtypes = torch.float64, torch.bfloat16, torch.float8_e4m3fn, torch.int16, torch.bool, torch.complex64
    odd = [
        values.mT,
        values[1:, 2],
        values[0, 0, 0],
        values[:0],
        values[0, 0].expand(2, 30),
        values.to_sparse(),
    ]
    tensors = [*(values.view(-1)[3 : 3 + n] for n in range(70)), *map(values.to, dtypes)]
    state = {n: {"step": n, "b": each, "a": [None, "x"]} for n, each in enumerate(tensors)}
    return [tensors, tensors + odd, state, state | {"é": 1 << 70, 1.5: True}, [values] * 20]


def test_a_digest_is_the_one_that_stored_runs_have():
    assert [device.digest(zoo()), device.digest(zoo()), one_by_one(device.digest, zoo())] == [
        8095239649968704194
    ] * 3


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
def test_values_are_read_in_c_order_from_any_strides(dtype):
    block = torch.randn(4, 7, 3, 6).to(dtype)
    wholes = block, block[1:, ::2, :, 2:], block[:, :1].expand(4, 9, 3, 6), block[:1, :, :1]
    tensors = [each.permute(order) for each in wholes for order in permutations(range(4))]
    assert small_tensors.hashes(tensors)[0] == device.hash_tensors(tensors)
    stops = np.cumsum(sizes := [each.numel() for each in tensors])
    assert not small_tensors.join(
        out := np.empty(stops[-1], "f4"), tensors, np.stack([stops - sizes, stops], 1)
    )
    assert out.tolist() == torch.cat([each.reshape(-1) for each in tensors]).tolist()


def test_a_remembered_text_serves_no_other_tree():
    one, two = torch.zeros(3), torch.ones(3)
    parts = [
        0,
        1,
        -1,
        False,
        True,
        0.0,
        -0.0,
        1.0,
        None,
        "",
        "0",
        1 << 32,
        1 << 61,
        [],
        (),
        {},
        [0],
        (0,),
        [[]],
    ]
    parts += [one, [one, one], [one, two], [two, one], {"a": one, "b": two}, {"b": one, "a": two}, {0: one}]
    parts += [{"b": one, "a": one}, {"d": one, "c": one}, {"d": one, "c": two}, {"0": one}, one.to_sparse()]
    trees = [[*before, [part, *range(snapshot.LONG)]] for part in parts for before in ([], [one])]
    expected = [one_by_one(device.digest, tree) for tree in trees]
    assert [*map(device.digest, trees * 2)] == expected * 2 and len({*expected}) == len(trees)
