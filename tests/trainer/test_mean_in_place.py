"""An optimizer that only reads its gradients is given the stager's mean itself, and any other a copy."""

import functools
import inspect
import itertools
import subprocess
import sys
import weakref

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim.optimizer import register_optimizer_step_post_hook

from headrace.trainer.gradients import gradients
from headrace.trainer.optimizer import optimizing
from headrace.trainer.state.replica import TorchReplica


def make(optimizer=optim.Adam, width=9, **options):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(width, width), nn.Linear(width, 3))
    made = optimizer(model.parameters())
    return model, made, TorchReplica(model, made, **options)


def mean_for(replica, seed=0):
    return np.random.default_rng(seed).normal(size=replica.spec.elements).astype(replica.spec.dtype)


@pytest.fixture
def is_in_place(monkeypatch):
    """Applies a mean, and says whether the optimizer was handed that very memory."""
    hand_out, shared = gradients.Gradients._hand_out, []

    def watched(self, mean, flat, to=None):
        hand_out(self, mean, flat, to)
        shared.append(np.shares_memory((to or self.parameters)[0].grad.numpy(), mean))
        assert not shared[-1] or self.parameters[0].grad is None, "the script could write to the mean"

    def apply(replica, seed=0):
        mean = mean_for(replica, seed)
        replica.apply(mean, 0.0)
        assert mean.tobytes() == mean_for(replica, seed).tobytes(), "the mean was written to"
        alive = weakref.ref(mean)
        del mean
        assert alive() is None, "the mean was kept"
        return shared[-1]

    monkeypatch.setattr(gradients.Gradients, "_hand_out", watched)
    return apply


def variants(kind):
    """Every combination of the options that choose a path through its code."""
    settings = {"weight_decay": 0.1, "momentum": 0.9, "nesterov": True, "maximize": True, "amsgrad": True}
    settings |= {"centered": True, "decoupled_weight_decay": True}
    known = inspect.signature(kind).parameters
    names = [name for name in settings if name in known]
    for chosen in itertools.product([False, True], repeat=len(names)):
        options = {name: settings[name] for name in itertools.compress(names, chosen)}
        if "nesterov" not in options or "momentum" in options:
            yield options
            yield from ({**options, kernel: True} for kernel in ("foreach", "fused") if kernel in known)


@pytest.mark.parametrize("kind", optimizing.READ_ONLY_OPTIMIZERS)
def test_in_place_and_a_copy_give_the_same_bits_and_leave_the_mean_alone(kind, is_in_place):
    for options in variants(kind):
        (_, _, direct), (_, hooked, copying) = (make(functools.partial(kind, **options)) for _ in range(2))
        hooked.register_step_post_hook(lambda *_: None)
        for seed in range(3):
            assert is_in_place(direct, seed) == ("nesterov" not in options), options
            assert not is_in_place(copying, seed)
        assert direct.digest() == copying.digest(), options


def double_gradients(optimizer, *_):
    for parameter in optimizer.param_groups[0]["params"]:
        parameter.grad *= 2


def test_whatever_could_write_to_the_gradients_is_noticed_at_the_next_step(is_in_place, monkeypatch):
    _, optimizer, replica = make()
    optim.lr_scheduler.StepLR(optimizer, 1)  # it wraps `step`
    assert is_in_place(replica)
    for register in (optimizer.register_step_pre_hook, register_optimizer_step_post_hook):
        with register(double_gradients):
            assert not is_in_place(replica)
        assert is_in_place(replica)

    @functools.wraps(scheduled := optimizer.step)
    def step():
        double_gradients(optimizer)
        scheduled()

    optimizer.step = step
    assert not is_in_place(replica)

    @functools.wraps(stock := optim.Adam.step)
    def patched(self):
        double_gradients(self)
        stock(self)

    monkeypatch.setattr(optim.Adam, "step", patched)
    _, optimizer, replica = make()
    optim.lr_scheduler.StepLR(optimizer, 1)
    assert not is_in_place(replica)


def test_a_subclass_clipping_that_bites_and_a_bfloat16_wire_get_a_copy(is_in_place):
    assert not is_in_place(make(type("Mine", (optim.Adam,), {}))[2])
    assert not is_in_place(make(clip_norm=0.1)[2])
    assert not is_in_place(make(wire_dtype="bfloat16")[2])
    assert is_in_place(make(clip_norm=1e9)[2])


@pytest.mark.parametrize(
    "options", [{}, {"clip_norm": 0.1}, {"wire_dtype": "bfloat16"}, {"wire_dtype": "int8"}]
)
def test_a_copy_is_the_same_on_any_number_of_threads(options, monkeypatch):
    monkeypatch.setattr(gradients, "VALUES_PER_THREAD", 10)
    digests = set()
    for threads in (1, 3):
        monkeypatch.setattr(gradients, "usable_threads", lambda threads=threads: threads)
        _, _, replica = make(type("Mine", (optim.SGD,), {}), **options)
        replica.apply((mean_for(replica).view(np.uint32) & 0xBFFFBFFF).view(np.float32), 0.0)
        digests.add(replica.digest())
    assert len(digests) == 1


def test_a_step_that_is_interrupted_leaves_no_view_of_the_mean(monkeypatch):
    model, _, replica = make()

    def interrupt(*_, **__):
        raise KeyboardInterrupt

    monkeypatch.setattr(sys.modules["torch.optim.adam"], "adam", interrupt)
    with pytest.raises(KeyboardInterrupt):
        replica.apply(mean_for(replica), 0.0)
    assert all(parameter.grad is None for parameter in model.parameters())


MEMORY = """
import mmap, numpy as np, psutil, torch
from headrace.trainer.state.replica import TorchReplica

def build(width):
    model = torch.nn.Sequential(*(torch.nn.Linear(width, width) for _ in range(16)))
    return model, torch.optim.Adam(model.parameters(), fused=True)

def report():
    print((psutil.Process().memory_info().rss - before) / (16 * 4 * 700 * 700))

TorchReplica(*build(8))  # loads the code
mean = np.ones(16 * 701 * 701, "f4")
before = psutil.Process().memory_info().rss
replica = TorchReplica(*build(700), clip_norm=1e9)
report()
for _ in range(2):
    replica.apply(mean[: replica.spec.elements], 0.0)
report()
# A state is loaded from the stager's memory, which is not on this process's heap.
saved = replica.save()
with mmap.mmap(-1, len(saved)) as lent:
    lent[:] = saved
    del saved
    replica.load(np.frombuffer(lent, np.uint8))
report()
"""


def test_a_trainer_holds_no_copy_of_the_model_beyond_the_plain_loops():
    printed = subprocess.run(
        [sys.executable, "-c", MEMORY], capture_output=True, check=True, text=True
    ).stdout
    # The weights alone, and then Adam's two moments as well.
    assert [float(copies) for copies in printed.split()] == pytest.approx([1, 3, 3], abs=0.4)
