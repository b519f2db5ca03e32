"""A replica can go back to its copy and take an update again, and touches only its own state twice."""

import itertools
import random
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn, optim

from headrace import HeadraceError
from headrace.core.messages import Load, Reached, Update
from headrace.core.stored.records import Decision
from headrace.trainer import device
from headrace.trainer.loop.driver import ReplicaDriver
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.state.step_hooks import StepHooks
from headrace.trainer.state.tensor_copies import TensorCopies
from tests.trainer.test_replica import (
    SCHEDULERS,
    Both,
    Mastered,
    Optimistic,
    Rotating,
    Zoo,
    gradient,
    make,
    mlp,
)

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")]


def mean_of(replica, version):
    return np.random.default_rng(version).standard_normal(replica.spec.elements).astype("f4")


def twice(replica, mean, version=1):
    """The digests of an update, and of the same again."""
    replica.keep_copy()
    replica.apply(mean, 1.0, 0, Decision(version))
    first = replica.digest()
    replica.repeat(mean, 1.0, Decision(version))
    return first, replica.digest()


@pytest.mark.parametrize(
    ("build", "optimizer", "scheduler"),
    [
        *((Zoo, optim.NAdam, scheduler) for scheduler in SCHEDULERS),
        *((mlp, optimizer, lambda _: None) for optimizer in (Both, Mastered, Optimistic, Rotating)),
        (mlp, lambda parameters, lr: optim.Adam(parameters, torch.tensor(lr)), SCHEDULERS[0]),
    ],
)
def test_a_replica_that_repeats_every_update_stays_like_one_that_never_does(build, optimizer, scheduler):
    (model, repeating), (_, plain) = (make(build, optimizer, scheduler) for _ in range(2))
    plain.load(repeating.save())
    for version in range(1, 6):
        before, mean = repeating.save(), gradient(model, repeating, torch.randn(4, 4)) / 4
        plain.apply(mean, 1.0, 0, Decision(version))
        assert twice(repeating, mean, version) == (plain.digest(),) * 2
        gradient(model, repeating, torch.randn(4, 4))  # a repeat may come after the next pass
        repeating.put_back()
        assert repeating.save() == before
        repeating.repeat(mean, 1.0, Decision(version))
        assert repeating.save() == plain.save()


def hooked(*registered, lr=0.01, **options):
    torch.manual_seed(0)
    optimizer = optim.Adam((model := nn.Linear(260, 260)).parameters(), lr)
    model.register_buffer("steps", torch.zeros(()))
    for hook in registered:
        optimizer.register_step_post_hook(lambda *_, hook=hook: [hook(model)].clear())
    hooks = {when: options.pop(when) for when in ("before", "after") if when in options}
    hooks = StepHooks(**{when: lambda _, hook=hook: hook(model) for when, hook in hooks.items()})
    return model, optimizer, TorchReplica(model, optimizer, ema_decay=0.9, hooks=hooks, **options)


CHANGES = {
    "one bit": lambda model, _: model.weight.data.view(torch.int32)[0, 0].bitwise_xor_(1),
    "a moment": lambda model, optimizer: optimizer.state[model.weight]["exp_avg"].numpy().fill(0),
    "no moments": lambda _, optimizer: optimizer.state.clear(),
    "the rate": lambda _, optimizer: optimizer.param_groups[0].update(lr=1.0),
    "a buffer": lambda model, _: model.steps.data.add_(1),
    "another buffer": lambda model, _: setattr(model, "steps", torch.ones(())),
    "the dtype": lambda model, _: model.half(),
}


@pytest.mark.parametrize("step_ahead", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_any_change_is_refused_the_first_time_and_the_copy_undoes_it(change, step_ahead):
    model, optimizer, replica = hooked(step_ahead=step_ahead)
    before, _ = twice(replica, mean_of(replica, 1))
    after, _ = twice(replica, mean_of(replica, 2))
    CHANGES[change](model, optimizer)
    assert replica.digest() != after
    with pytest.raises(HeadraceError, match=r"outside trainer\.step.*(before|after)_step"):
        replica.refuse_scripts_change()
    replica.put_back()
    assert replica.digest() == before
    replica.repeat(mean_of(replica, 2), 1.0)
    assert replica.digest() == after
    replica.close()


def test_the_tensors_that_a_script_holds_are_still_the_replicas_after_a_repeat():
    model, optimizer, replica = hooked()
    twice(replica, mean_of(replica, 1))
    weights, state = model.state_dict(), optimizer.state[model.weight]
    moment, group = state["exp_avg"], optimizer.param_groups[0]
    twice(replica, mean_of(replica, 2))
    assert torch.equal(weights["weight"], model.weight) and optimizer.param_groups[0] is group
    assert optimizer.state[model.weight] is state and state["exp_avg"] is moment and state["step"] == 2


@pytest.mark.parametrize("step_ahead", [False, True])
def test_the_update_that_adopts_another_rate_can_be_repeated(step_ahead):
    (_, _, old), (_, optimizer, new) = hooked(), hooked(lr=0.5, step_ahead=step_ahead)
    twice(old, mean_of(old, 1))
    new.load(old.save())
    first, second = twice(new, mean_of(new, 2))
    assert first == second and optimizer.param_groups[0]["lr"] == 0.5
    new.put_back()
    assert new.digest() == old.digest()
    new.close()


def test_declared_hooks_act_once_on_the_state_and_others_are_called_once():
    def shake(model):
        model.steps = model.steps + 1
        model.bias.data.add_(torch.randn(260) / model.steps)

    calls, hooks = [], {"before": lambda model: model.bias.grad.mul_(2), "after": shake}
    (model, _, repeating), (_, _, plain) = hooked(calls.append, **hooks), hooked(**hooks)
    for version in (1, 2):
        plain.apply(mean := mean_of(plain, version), 1.0)
        assert twice(repeating, mean) == (plain.digest(),) * 2
        assert (mean == mean_of(plain, version)).all()
    assert model.steps == len(calls) == 2


def test_a_declared_hook_acts_once_on_a_buffer_that_is_not_saved():
    model, _, replica = hooked(after=lambda model: model.temperature.mul_(0.5))
    model.register_buffer("temperature", torch.ones(()), persistent=False)
    for version in (1, 2):
        first, second = twice(replica, mean_of(replica, version))
        assert first == second and model.temperature == 0.5**version


@pytest.mark.parametrize("draw", [random.random, np.random.random, itertools.count().__next__])
def test_a_declared_hook_that_is_not_reproducible_gives_two_results(draw):
    _, _, replica = hooked(after=lambda model: model.bias.data.add_(draw()))
    first, second = twice(replica, mean_of(replica, 1))
    assert first != second and "in place of registering" not in replica.why_not_reproducible()


def test_so_does_a_hook_that_writes_and_was_not_declared():
    _, _, replica = hooked(lambda model: model.bias.data.clamp_(0))
    first, second = twice(replica, mean_of(replica, 1))
    assert first != second and "Trainer(after_step=hook)" in replica.why_not_reproducible()


def test_hooks_are_checked_as_the_trainer_is_made():
    with pytest.raises(TypeError, match="take the optimizer"):
        StepHooks(after=[print])
    assert not hooked(after=partial(print), step_ahead=True)[2].hears_means


@pytest.mark.parametrize("damaged", ["weight", "exp_avg"])
def test_damage_between_the_last_check_and_the_copy_does_not_confirm_itself(damaged):
    model, sent = nn.Linear(64, 64), []
    replica = TorchReplica(model, optimizer := optim.Adam(model.parameters()))
    replica.apply(mean := mean_of(replica, 1), 1.0)
    base, saved = replica.digest(), replica.save()
    driver = ReplicaDriver(1, "trainer", replica, lambda: 0.0, None, None, None, lambda: None)
    memory = np.frombuffer(bytearray(mean.tobytes() + saved), np.uint8)
    driver.connected(lambda message, *_: sent.append(message), memory, False)
    driver.on_message(Load(1, base, mean.nbytes, len(saved)), b"")

    def damage_and_copy():
        optimizer.state[model.weight].get(damaged, model.weight).data.view(torch.int32)[0, 0] ^= 1 << 20
        TorchReplica.keep_copy(replica)

    replica.keep_copy = damage_and_copy
    with pytest.raises(HeadraceError, match="memory is faulty"):
        driver.on_message(Update(Decision(2, base), 0, 2, is_lone_step=True), b"")
    assert [message.version for message in sent if isinstance(message, Reached)][-2:] == [1, -1]


@pytest.mark.parametrize("threads", [1, 3, 4])
def test_threads_copy_every_byte(threads, monkeypatch):
    monkeypatch.setattr("headrace.trainer.threads.BYTES_PER_THREAD", 1)
    monkeypatch.setattr("headrace.trainer.threads.usable_threads", lambda: threads)
    kinds = torch.float32, torch.bfloat16, torch.complex64
    tensors = [torch.randn(rows, 1001, dtype=kind) for kind in kinds for rows in (0, 3, 137, 700)]
    tensors += [torch.randn(500, 301).t(), tensors[-1].clone().conj(), torch.randn(600, 600) > 0]
    before, copies = device.hash_tensors(tensors), TensorCopies()
    copies.keep(tensors)
    for tensor in tensors:
        tensor.zero_()
    copies.put_back(tensors)
    assert device.hash_tensors(tensors) == before


def test_an_owed_tensor_that_is_listed_twice_has_both_its_copies():
    tensor, kept = torch.zeros(9), TensorCopies()
    kept.keep([tensor, tensor])
    kept.keep([tensor.add_(1), tensor], later=[tensor])
    assert all(torch.equal(copy, tensor) for copy in kept.put_back([]))
