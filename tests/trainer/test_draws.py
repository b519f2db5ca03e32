"""An update, a trial and an evaluation leave the global generators to whoever else draws from them."""

import itertools
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.nn import functional

from headrace.trainer.loop.evaluation import score
from headrace.trainer.optimizer import draws
from headrace.trainer.optimizer.draws import drawing_from
from headrace.trainer.state.garbage import uncollected
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks
from tests.trainer.test_whole_state import update

X = torch.linspace(0.1, 0.9, 120).view(40, 3)


def seeded_twice():
    with torch.random.fork_rng():
        return torch.stack([torch.manual_seed(3) and torch.randn(3) for _ in range(2)])


def noisy(x):
    return x + 0.1 * torch.randn_like(x) * torch.rand_like(x)


@torch.library.custom_op("tests::noisy", mutates_args=())
def noisy_operator(x: torch.Tensor) -> torch.Tensor:
    return noisy(x)


def until_optimized(function):
    return lambda: torch.stack([function(X) for _ in range(4)])


DRAWS = {
    "TorchScript": until_optimized(torch.jit.script(noisy)),
    "a scripted module": until_optimized(torch.jit.script(nn.Dropout())),
    "traced meanwhile": lambda: torch.jit.trace(noisy, X, check_trace=False)(X),
    "compiled": until_optimized(torch.compile(noisy, backend="aot_eager", fullgraph=True)),
    "an extension's operator": lambda: torch.ops.tests.noisy(X) + noisy_operator(X),
    "randn": lambda: torch.randn(30),
    "randn into": lambda: torch.randn(3, out=torch.empty(3)),
    "randn_like": lambda: torch.randn_like(X),
    "randint_like": lambda: torch.randint_like(X, 7),
    "randperm": lambda: torch.randperm(9),
    "dropout": lambda: functional.dropout(X),
    "native dropout": lambda: torch.native_dropout(X, 0.5, True)[0],
    "poisson": lambda: torch.poisson(X),
    "multinomial": lambda: torch.multinomial(X, 1),
    "normal": lambda: torch.normal(X, 1.0),
    "beta": lambda: torch.distributions.Beta(X, X).sample(),
    "an initializer": lambda: nn.init.orthogonal_(X.clone()),
    "another initializer": lambda: nn.init.kaiming_uniform_(X.clone()),
    "gumbel": lambda: functional.gumbel_softmax(X),
    "a low rank": lambda: torch.svd_lowrank(X, 2)[0],
    "the default, seeded": lambda: torch.default_generator.manual_seed(3) and torch.rand(3),
    "the default by its other name": lambda: torch.rand(3, generator=torch.random.default_generator),
    "its own seed": seeded_twice,
    "its own generator": lambda: torch.rand(3, generator=torch.Generator().manual_seed(1)),
    "the default by name": lambda: torch.rand(3, generator=torch.default_generator),
}


@pytest.mark.parametrize("draw", DRAWS.values(), ids=DRAWS)
def test_an_update_draws_what_pytorch_would_from_that_seed(draw):
    torch.manual_seed(5)
    expected, state = draw(), torch.manual_seed(6).get_state()
    with drawing_from(torch.Generator().manual_seed(5)):
        drawn = draw()
    assert torch.equal(drawn, expected) and torch.equal(torch.get_rng_state(), state)
    assert torch.random.default_generator is torch.default_generator


@pytest.mark.parametrize(
    "draw",
    [
        lambda like: torch.rand(3, out=like),
        lambda like: torch.randint(9, (3,), out=like),
        lambda like: torch.normal(0.0, 1.0, (3,), out=like),
        lambda like: torch.randperm(3, out=like),
        lambda like: torch.randperm(3, device=like.device),
        torch.rand_like,
    ],
)
def test_a_draw_gets_the_generator_of_the_device_that_it_writes_to(draw, monkeypatch):
    asked, on = set(), draws._Generators.on
    monkeypatch.setattr(draws._Generators, "on", lambda own, device: asked.add(device) or on(own, device))
    with drawing_from(torch.Generator()):
        draw(like := torch.empty(3, device="meta"))
    assert asked == {like.device}


def test_what_draws_nothing_is_as_in_plain_pytorch():
    def compute():
        torch._foreach_mul_([square := (X.T @ X + torch.eye(3)).repeat(9, 9).sin()], 2)
        chosen = torch.cond(X.sum() > 0, lambda x: x.sin(), lambda x: x.cos(), (X,))
        return [square._version, torch.linalg.svdvals(square), torch.linalg.eigvalsh(square), chosen]

    with drawing_from(torch.Generator()):
        computed = compute()
    torch.testing.assert_close(computed, compute(), rtol=0, atol=0)


@torch.jit.script
def double_all(tensors: list[torch.Tensor]):
    torch._foreach_mul_(tensors, 2)


def test_operators_keep_their_kernels_and_count_their_writes():
    with drawing_from(torch.Generator()):
        small = torch.quantize_per_tensor(torch.ones(2), 1.0, 0, torch.quint8)
        assert torch.ops.quantized.add(small, small, 1.0, 0).dequantize().tolist() == [2, 2]
        assert torch.ao.quantization.quantize_dynamic(nn.Sequential(nn.Linear(3, 1)))(X).shape == (40, 1)
        double_all([written := torch.ones(2)])
    assert written._version and written.tolist() == [2, 2]


def seed_all(seed):
    for each in (random.seed, np.random.seed, torch.manual_seed):
        each(seed)


def from_each():
    return random.random(), np.random.random(), torch.rand(()).item()


@pytest.mark.parametrize("place", ["hook", "scheduler", "evaluate"])
def test_another_thread_gets_the_sequence_of_its_seed(place):
    model, drawn = nn.Linear(2, 2), []
    optimizer = optim.SGD(model.parameters())
    with ThreadPoolExecutor(1) as other:

        def meanwhile(where):
            return lambda _: (
                (where == place and drawn.extend(other.map(lambda _: from_each(), range(700)))) or 1.0
            )

        seed_all(1)
        scheduler = optim.lr_scheduler.LambdaLR(optimizer, meanwhile("scheduler"))
        replica = TorchReplica(model, optimizer, scheduler, hooks=StepHooks(meanwhile("hook")))
        for _ in range(3):
            update(replica, 1)
            score(model, meanwhile("evaluate"), [0])
    seed_all(1)
    assert len(drawn) >= 3 and drawn == [from_each() for _ in drawn]


@pytest.mark.parametrize("count", [0, 1, 3000])
def test_an_evaluations_own_seed_repeats_nothing_though_another_thread_ran(count):
    def evaluate(_):
        seed_all(0)
        for _ in range(count):
            from_each()
        return other.submit(float).result()

    drawn = []
    with ThreadPoolExecutor(1) as other:
        for trainer in range(2):
            seed_all(trainer)
            for _ in range(3):
                drawn += [from_each() for _ in range(3)]
                score(nn.Identity(), evaluate, [0])
    assert [len(set(each)) for each in zip(*drawn, strict=True)] == [len(drawn)] * 3


@pytest.mark.parametrize("call", [torch.neg, torch.randn_like])
def test_a_second_ctrl_c_anywhere_in_a_call_reaches_the_script_and_leaves_no_mode_behind(call):
    def depths():
        return torch._C._len_torch_dispatch_stack(), torch._C._len_torch_function_stack()

    def interrupt(*_):
        if next(events_left) == 0:
            raise KeyboardInterrupt

    with drawing_from(torch.Generator()):
        call(tensor := torch.ones(1))
    before = depths()
    for when in itertools.count():
        events_left = itertools.count(when, -1)
        with uncollected(), suppress(KeyboardInterrupt), drawing_from(torch.Generator()):
            sys.setprofile(interrupt)
            call(tensor)
            sys.setprofile(None)
            break
        assert depths() == before
    assert when > 10
