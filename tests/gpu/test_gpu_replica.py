from functools import partial

import numpy as np
import pytest
import torch
from torch import optim

from headrace.trainer.cuda.gpu import Gpu, warn_of_a_shared_gpu
from headrace.trainer.loop.evaluation import score
from headrace.trainer.state.replica import TorchReplica
from tests.trainer.test_agreed_copy import mean_of, twice
from tests.trainer.test_replica import Both, Zoo, make, mlp

pytestmark = pytest.mark.usefixtures("either_way")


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
    monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(device))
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


@pytest.mark.parametrize("has_room", [False, True])
@pytest.mark.parametrize(("build", "optimizer"), [(Zoo, optim.AdamW), (mlp, capturable), (mlp, Both)])
def test_an_update_is_repeated_from_a_copy_on_the_device_or_the_host(
    device, build, optimizer, has_room, monkeypatch
):
    monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(device))
    if not has_room:
        monkeypatch.setattr("headrace.trainer.state.tensor_copies.SHARE_OF_FREE", 0)
    model, replica = pair = make(lambda: build().to(device), optimizer, clip_norm=0.1)
    replica.reserve_copy(on_host=False)
    for version in (1, 2, 3):
        first, second = twice(replica, np.abs(mean_of(replica, version)))
        assert first == second
        places = {copy.device for copy in replica._copy.tensors._copies}
        assert (device in places) == (device.type == "cpu" or has_room)
        train([pair], device)
    assert all(tensor.device == device for tensor in (*model.parameters(), *model.buffers()))


class Shift(torch.nn.Linear):
    def __init__(self):
        super().__init__(4, 2)
        self.shift = {"by": torch.rand(2)}

    def get_extra_state(self):
        return self.shift

    def set_extra_state(self, state):
        self.shift = state


@pytest.mark.parametrize("place", ["meta", "gpu"])  # without a GPU, meta stands for another device
def test_extra_state_and_a_learning_rate_stay_on_their_device_through_a_load(place, request):
    device = request.getfixturevalue("gpu") if place == "gpu" else torch.device("meta")
    model = Shift()
    optimizer = optim.SGD(model.parameters(), torch.tensor(0.1))
    replica = TorchReplica(model, optimizer)
    saved, (group,) = replica.save(), optimizer.param_groups

    def move(*_):
        model.shift, group["lr"] = {"by": model.shift["by"].to(device)}, group["lr"].to(device)

    optimizer.register_step_post_hook(move)
    train([(model, replica)], torch.device("cpu"))
    replica.load(saved)
    assert model.shift["by"].device == group["lr"].device == device


def test_a_cpu_can_check_a_saved_state_against_its_digest_but_cannot_pass_for_a_gpu(device, monkeypatch):
    _, checker = make(Zoo)
    monkeypatch.setattr("headrace.trainer.state.replica.device_of", lambda _: Gpu(device))
    trained = make(lambda: Zoo().to(device))
    train([trained], device)
    assert device.type == "cpu" or checker.spec != trained[1].spec
    assert not checker.goes_by(digest := trained[1].digest())
    checker.load(trained[1].save())
    assert checker.digest() != digest
    assert checker.goes_by(digest) and checker.digest() == digest


def test_a_model_that_is_partly_on_the_host_trains_too(gpu):
    def build():
        model = mlp()
        model[0].to(gpu).register_forward_hook(lambda _layer, _inputs, output: output.cpu())
        return model

    pairs = [make(build), make(build)]
    before = pairs[0][1].digest()
    train(pairs, gpu)
    assert before != pairs[0][1].digest() == pairs[1][1].digest()


@pytest.mark.parametrize(
    ("local_rank", "index", "gpus", "warns"),
    [(1, 0, 2, True), (1, 1, 2, False), (0, 0, 2, False), (1, 0, 1, False)],
)
def test_a_trainer_that_ignores_its_local_rank_is_warned(monkeypatch, caplog, local_rank, index, gpus, warns):
    monkeypatch.setenv("LOCAL_RANK", str(local_rank))
    monkeypatch.setattr(torch.cuda, "device_count", lambda: gpus)
    warn_of_a_shared_gpu(torch.device("cuda", index))
    assert ("set_device" in caplog.text) == warns


def test_a_loop_inside_autocast_uses_the_new_weights(device):
    model, x = torch.nn.Linear(4, 2).to(device), torch.ones(1, 4, device=device)
    replica = TorchReplica(model, optim.SGD(model.parameters(), 0.1))
    with torch.autocast(device.type, torch.bfloat16):
        train([(model, replica)], device)
        inside = model(x)
    with torch.autocast(device.type, torch.bfloat16):
        assert torch.equal(model(x), inside)


def test_an_evaluation_leaves_the_devices_random_numbers_as_they_were(device):
    def draw(_=None):
        return torch.rand((), device=device)

    model = mlp().to(device)
    torch.manual_seed(7)
    assert score(model, draw, [])[0] == draw().item() != draw().item()
