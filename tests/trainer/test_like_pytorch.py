"""What a script does to its optimizer, scheduler and model takes effect as in plain PyTorch, or raises."""

import itertools

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.optim import lr_scheduler as schedules

from headrace import HeadraceError, RunningNorm
from headrace.core.records import Commit
from headrace.ledger.ledger import parts_of
from headrace.trainer.replica import TorchReplica
from headrace.trainer.scaling import Scaling

pytestmark = pytest.mark.filterwarnings("ignore:.*lr_scheduler.step")


class Several(optim.Optimizer):
    """It lists its optimizers' groups once."""

    def __init__(self, *parts):
        self.parts = list(parts)
        self.param_groups = [group for part in parts for group in part.param_groups]

    def step(self):
        for part in self.parts:
            part.step()

    def state_dict(self):
        return {"parts": [part.state_dict() for part in self.parts]}

    def load_state_dict(self, saved):
        for part, state in zip(self.parts, saved["parts"], strict=True):
            part.load_state_dict(state)


def fused(parameters):
    return optim.Adam(parameters, 0.01, fused=True)


OPTIMIZERS = {
    "momentum": lambda model: optim.SGD(model.parameters(), 0.01, momentum=0.9),
    "fused": lambda model: fused(model.parameters()),
    "several": lambda model: Several(fused([model.weight]), optim.SGD([model.bias], 0.01)),
    "nested": lambda model: Several(Several(fused([model.weight])), optim.SGD([model.bias], 0.01)),
}
SCHEDULERS = {"constant": lambda _: None, "falling": lambda optimizer: schedules.StepLR(optimizer, 2, 0.5)}
FORMATS = {"contiguous": torch.contiguous_format, "channels_last": torch.channels_last}


class Script:
    def __init__(self, optimizer="momentum", scheduler="constant", memory_format="contiguous"):
        torch.manual_seed(0)
        self.model = nn.Conv2d(3, 4, 3).to(memory_format=FORMATS[memory_format])
        self.optimizer = OPTIMIZERS[optimizer](self.model)
        self.scheduler = SCHEDULERS[scheduler](self.optimizer)

    def replica(self):
        return TorchReplica(self.model, self.optimizer, self.scheduler)

    def train(self, steps, replica=None):
        for step in steps:
            x = torch.randn(2, 3, 5, 5, generator=torch.Generator().manual_seed(step))
            self.model.zero_grad()
            self.model(x).square().mean().backward()
            if replica:
                vector = np.empty(replica.spec.elements, np.float32)
                assert replica.write_gradient(vector, 1)
                replica.apply(vector, 1.0)
            else:
                self.optimizer.step()
                if self.scheduler:
                    self.scheduler.step()


def exported(replica):
    return parts_of(Commit, lambda _: replica.save(), ["model", "optimizer", "scheduler"])


@pytest.mark.parametrize("mix", [*itertools.product(OPTIMIZERS, SCHEDULERS, FORMATS)], ids="-".join)
def test_the_weights_are_plain_pytorchs_through_a_resume_and_an_export(mix):
    plain, first, resumed, outside = (Script(*mix) for _ in range(4))
    first.train(range(3), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train(range(3, 6), later)
    plain.train(range(6))
    torch.testing.assert_close(resumed.model.state_dict(), plain.model.state_dict())

    saved = exported(later)
    outside.model.load_state_dict(saved["model"])
    outside.optimizer.load_state_dict(saved["optimizer"])
    plain.optimizer.load_state_dict(plain.optimizer.state_dict())  # which loosens a wrapper's groups
    if outside.scheduler:
        outside.scheduler.load_state_dict(saved["scheduler"])
    for script in (plain, outside):
        script.train(range(6, 9))
    torch.testing.assert_close(outside.model.state_dict(), plain.model.state_dict())


@pytest.mark.parametrize("steps", [0, 2])
def test_a_late_change_of_memory_format_is_refused(steps):
    script = Script("fused")
    script.train(range(steps), replica := script.replica())
    script.model.to(memory_format=torch.channels_last)
    with pytest.raises(HeadraceError, match="another memory format"):
        script.train([2], replica)


def test_a_scheduler_that_is_added_on_a_resume_is_where_the_run_is():
    first, resumed = Script(), Script(scheduler="falling")
    first.train(range(5), replica := first.replica())
    (later := resumed.replica()).load(replica.save())
    resumed.train([5], later)
    assert resumed.optimizer.param_groups[0]["lr"] == 0.01 / 8


@pytest.mark.parametrize(("scheduler", "rate"), [("constant", 1.0), ("falling", 0.5)])
def test_a_rate_that_is_set_for_a_second_trainer_is_another_setting(scheduler, rate):
    script = Script(scheduler=scheduler)
    script.train(range(5), first := script.replica())
    saved, (group,) = first.save(), script.optimizer.param_groups
    before, group["lr"] = group["lr"], 1.0
    assert script.replica().spec != first.spec  # so a run that is going on refuses it
    group["lr"] = before
    assert script.replica().spec == first.spec

    group["lr"] = 1.0
    (second := script.replica()).load(saved)  # as in a run that was started again
    script.train([5], second)
    assert group["lr"] == rate


def test_a_plateau_that_would_take_the_loss_for_a_score_is_refused():
    script = Script()
    script.scheduler = schedules.ReduceLROnPlateau(script.optimizer, mode="max")
    with pytest.raises(HeadraceError, match='mode="min"'):
        script.replica()


@pytest.mark.parametrize("unscaled", [(), (0,), (0, 1)])
def test_each_of_several_optimizers_is_unscaled_once(unscaled):
    script, scaler = Script("several"), torch.amp.GradScaler("cpu")
    scaling = Scaling(scaler, script.optimizer)
    scaler.scale(script.model.weight.sum() + script.model.bias.sum()).backward()
    for number in unscaled:
        scaler.unscale_(script.optimizer.parts[number])
    assert scaling.unscale(1.0)
    assert all((parameter.grad == 1).all() for parameter in script.model.parameters())


def test_running_moments_are_of_those_trainers_that_saw_any_values():
    models = [nn.Sequential(RunningNorm(1), nn.Linear(50, 1)) for _ in range(4)]
    replicas = [TorchReplica(model, optim.SGD(model.parameters(), 0.0)) for model in models]
    torch.manual_seed(0)
    seen = []
    for version in range(8):
        vectors = np.empty((4, replicas[0].spec.elements), np.float32)
        for number, (model, replica) in enumerate(zip(models, replicas, strict=True)):
            rows = 1 + number if version > 1 and (number + version) % 3 == 0 else 0
            seen.append(1e5 + 10 * torch.randn(rows, 1, 50))
            model(seen[-1]).sum().backward()
            assert replica.write_gradient(vectors[number], 8)
        for replica in replicas:
            replica.apply(vectors.sum(0) / 32, 0.0)
    norm, values = models[0][0], torch.cat(seen).double()
    assert float(norm.mean) == pytest.approx(float(values.mean()), abs=0.05)
    assert float(norm.variance) == pytest.approx(float(values.var()), rel=0.03)
