"""What an update draws on a GPU comes from a generator of its own."""

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.nn import functional

from headrace.trainer.cuda import fast
from headrace.trainer.optimizer.draws import drawing_from
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks
from tests.trainer.test_agreed_copy import mean_of, twice
from tests.trainer.test_draws import noisy
from tests.trainer.test_replica import mlp


@pytest.fixture(autouse=True)
def switch(monkeypatch):
    monkeypatch.setenv(fast.VARIABLE, "draws")


def scripted(function):
    return lambda x: torch.stack([each(x) for each in [torch.jit.script(function)] * 4])


DRAWS = {
    "randn": lambda x: torch.randn(30, device=x.device),
    "on a GPU with no number": lambda _: torch.rand(30, device="cuda"),
    "randn into": lambda x: torch.randn(x.shape, out=x),
    "rand into": lambda x: torch.rand(x.shape, out=x),
    "randint into": lambda x: torch.randint(3, 99, x.shape, out=x),
    "normal into": lambda x: torch.normal(0.0, 1.0, x.shape, out=x),
    "randperm": lambda x: torch.randperm(99, device=x.device),
    "randn_like": torch.randn_like,
    "like one on the host": lambda x: torch.randn_like(x.cpu(), device=x.device),
    "randint_like": lambda x: torch.randint_like(x, 7),
    "dropout": lambda x: functional.dropout(x, 0.3),
    "dropout's mask": lambda x: torch.native_dropout(x, 0.3, None)[1],
    "dropout of all, and of none": lambda x: sum(torch.native_dropout(x, 1, on)[0] for on in (True, False)),
    "dropout of channels": lambda x: functional.dropout1d(x[None]),
    "rrelu": lambda x: functional.rrelu(-x, training=True),
    "attention": lambda x: functional.scaled_dot_product_attention(*[x.view(1, 1, -1, 8)] * 3),
    "bernoulli": torch.bernoulli,
    "poisson": torch.poisson,
    "multinomial": lambda x: torch.multinomial(x, 1),
    "normal": lambda x: torch.normal(x, 1.0),
    "beta": lambda x: torch.distributions.Beta(x, x).sample(),
    "an initializer": nn.init.orthogonal_,
    "gumbel": functional.gumbel_softmax,
    "a low rank": lambda x: torch.svd_lowrank(x, 2)[0],
    "the default by name": lambda x: x.uniform_(generator=torch.cuda.default_generators[0]),
    "a scripted module": scripted(nn.Dropout()),
    "TorchScript": scripted(noisy),
    "compiled": torch.compile(noisy, backend="aot_eager", fullgraph=True),
    "an extension's operator": torch.ops.tests.noisy,
}


@pytest.mark.parametrize("draw", DRAWS.values(), ids=DRAWS)
def test_an_update_draws_what_pytorch_would_and_leaves_the_scripts_numbers_alone(gpu, draw):
    def from_a_seed():
        torch.cuda.manual_seed(5)
        return draw(torch.linspace(0.1, 0.9, 120, device=gpu).view(40, 3))

    expected = from_a_seed()
    torch.cuda.manual_seed(6)
    state = torch.cuda.get_rng_state()
    with drawing_from(torch.Generator()):
        drawn = from_a_seed()
    torch.testing.assert_close(drawn, expected)
    assert torch.equal(torch.cuda.get_rng_state(), state)


def test_what_a_step_hook_draws_on_a_gpu_is_alike_each_time_and_leaves_the_scripts_numbers_alone(gpu):
    model, drawn = mlp().to(gpu), []

    def add_noise(_):
        for parameter in model.parameters():
            drawn.append(torch.randn_like(parameter) + torch.rand(parameter.shape, device="cuda"))
            parameter.data.add_(drawn[-1])

    replica = TorchReplica(model, optim.SGD(model.parameters(), 0.1), hooks=StepHooks(None, add_noise))
    before = torch.cuda.get_rng_state()
    for version in 1, 2:
        first, second = twice(replica, np.abs(mean_of(replica, version)), version)
        assert first == second
    assert torch.equal(before, torch.cuda.get_rng_state()) and not torch.equal(drawn[0], drawn[8])


def test_a_hook_that_seeds_the_gpu_gets_the_numbers_that_it_would_outside_an_update(gpu):
    def draw():
        torch.cuda.manual_seed(5)
        with torch.random.fork_rng():
            forked = torch.randn(9, device=gpu)
        return torch.stack([forked, torch.randn(9, device=gpu), torch.randperm(9, device=gpu)])

    expected = draw()
    with drawing_from(torch.Generator()):
        assert torch.equal(draw(), expected)
