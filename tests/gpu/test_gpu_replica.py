from functools import partial

import numpy as np
import pytest
import torch
from torch import optim

from headrace.trainer.cuda.gpu import Gpu
from headrace.trainer.evaluation import score
from headrace.trainer.replica import TorchReplica
from tests.trainer.test_replica import Zoo, make, mlp


def train(pairs, device):
    vectors = []
    for size, (model, replica) in enumerate(pairs, 3):
        with device:
            model(torch.randn(size, 4)).square().mean().backward()
        vectors.append(np.full(replica.spec.elements, np.nan, replica.spec.dtype))
        assert replica.write_gradient(vectors[-1], size)
    for _, replica in pairs:
        replica.apply(sum(vectors) / sum(range(3, 3 + len(pairs))), 0.5)


def capturable(parameters, lr):
    """It counts its steps on the GPU."""
    parameters = list(parameters)
    return optim.Adam(parameters, lr, capturable=parameters[0].is_cuda)


@pytest.mark.parametrize(
    ("build", "optimizer"),
    [
        (Zoo, optim.AdamW),
        (Zoo, optim.NAdam),
        (Zoo, partial(optim.SGD, momentum=0.9)),
        (mlp, partial(optim.Adam, fused=True)),
        (mlp, capturable),
        (mlp, optim.Adafactor),
    ],
)
def test_a_joiner_becomes_the_same_replica_and_stays_so(device, build, optimizer, monkeypatch):
    monkeypatch.setattr("headrace.trainer.replica.device_of", lambda _: Gpu(device))
    first, joiner = (make(lambda: build().to(device), optimizer, seed=seed, clip_norm=0.1) for seed in (1, 2))
    assert first[1].spec == joiner[1].spec and first[1].digest() != joiner[1].digest()
    train([first], device)
    joiner[1].load(first[1].save())
    states = set()
    for _ in range(4):
        train([first, joiner], device)
        assert first[1].digest() == joiner[1].digest()
        states.add(first[1].digest())
    assert len(states) == 4
    assert first[1].save() == joiner[1].save()
    assert all(tensor.device == device for tensor in (*joiner[0].parameters(), *joiner[0].buffers()))
    next(joiner[0].parameters()).detach().view(-1).view(torch.int32)[1] ^= 1
    assert first[1].digest() != joiner[1].digest()


def test_a_cpu_can_check_a_saved_state_against_its_digest_but_cannot_pass_for_a_gpu(gpu):
    trained, (_, checker) = make(lambda: Zoo().to(gpu)), make(Zoo)
    train([trained], gpu)
    assert checker.spec != trained[1].spec
    checker.load(trained[1].save())
    checker.device = Gpu(torch.device("cpu"))
    assert checker.digest() == trained[1].digest()


def test_a_model_that_is_partly_on_the_host_trains_too(gpu):
    def build():
        model = mlp()
        model[0].to(gpu).register_forward_hook(lambda _layer, _inputs, output: output.cpu())
        return model

    pairs = [make(build), make(build)]
    before = pairs[0][1].digest()
    train(pairs, gpu)
    assert before != pairs[0][1].digest() == pairs[1][1].digest()


def test_a_loop_inside_autocast_uses_the_new_weights(device):
    model, x = torch.nn.Linear(4, 2).to(device), torch.ones(1, 4, device=device)
    replica = TorchReplica(model, optim.SGD(model.parameters(), 0.1))
    with torch.autocast(device.type, torch.bfloat16):
        train([(model, replica)], device)
        inside = model(x)
    with torch.autocast(device.type, torch.bfloat16):
        assert torch.equal(model(x), inside)


def test_an_exam_leaves_the_devices_random_numbers_as_they_were(device):
    def draw(_=None):
        return torch.rand((), device=device)

    model = mlp().to(device)
    torch.manual_seed(7)
    assert score(model, draw, None) == draw().item() != draw().item()
